package org.keelrow.deploy;

import java.nio.file.Path;
import java.util.List;
import org.keelrow.net.Address;
import org.keelrow.net.PlainFiles;

/**
 * A host that runs a share of a network.
 *
 * @param name the name of its folder
 * @param first the address by which the others reach it, with the first port that it may use
 */
public record Machine(String name, Address first, int cores, int memoryMb) {
  public static final int USUAL_FIRST_PORT = 7400;

  /** Reads a file with a line for each machine. A # starts a comment. */
  public static List<Machine> read(Path file, int usualCores, int usualGib) {
    return PlainFiles.read(file)
        .lines()
        .map(line -> line.replaceFirst("#.*", "").strip())
        .filter(line -> !line.isEmpty())
        .map(line -> parse(line, usualCores, usualGib))
        .toList();
  }

  /** Reads {@code HOST[:FIRST_PORT] [CORES GIB]}. */
  public static Machine parse(String line, int usualCores, int usualGib) {
    if (!line.matches(
        "[A-Za-z0-9][A-Za-z0-9.-]*(:\\d{1,5})?(\\s+[1-9]\\d{0,2}\\s+[1-9]\\d{0,4})?")) {
      throw new IllegalArgumentException("'" + line + "' is not HOST[:FIRST_PORT] [CORES GIB]");
    }
    String[] words = line.split("\\s+");
    String host = words[0];
    return new Machine(
        host.replace(':', '-'),
        host.contains(":") ? Address.parse(host) : new Address(host, USUAL_FIRST_PORT),
        words.length > 1 ? Integer.parseInt(words[1]) : usualCores,
        1024 * (words.length > 1 ? Integer.parseInt(words[2]) : usualGib));
  }
}
