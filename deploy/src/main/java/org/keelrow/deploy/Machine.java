package org.keelrow.deploy;

import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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

  private static final Pattern LINE =
      Pattern.compile(
          "(?:(?<host>[A-Za-z0-9][A-Za-z0-9.-]*|\\[[\\p{XDigit}:.]+])(?::(?<port>\\d{1,5}))?"
              + "|(?<ipv6>[\\p{XDigit}:.]+))"
              + "(?:\\s+(?<cores>[1-9]\\d{0,2})\\s+(?<gib>[1-9]\\d{0,4}))?");

  /** Reads a file with a line for each machine. A # starts a comment. */
  public static List<Machine> read(Path file, int usualCores, int usualGib) {
    return PlainFiles.read(file)
        .lines()
        .map(line -> line.replaceFirst("#.*", "").strip())
        .filter(line -> !line.isEmpty())
        .map(line -> parse(line, usualCores, usualGib))
        .toList();
  }

  /** Reads {@code HOST[:FIRST_PORT] [CORES GIB]}. Before a port, an IPv6 host is in brackets. */
  public static Machine parse(String line, int usualCores, int usualGib) {
    Matcher parts = LINE.matcher(line);
    if (!parts.matches()) {
      throw notAMachine(line);
    }
    String host =
        parts.group("host") != null ? parts.group("host") : "[" + parts.group("ipv6") + "]";
    Address first = new Address(host, number(parts, "port", USUAL_FIRST_PORT));
    if (host.startsWith("[") && first.literal() == null) {
      throw notAMachine(line);
    }
    // A folder whose name began with a dash would read as an option.
    String name = host.replace("[:", "0:").replaceAll("[\\[\\]]", "").replace(':', '-');
    return new Machine(
        parts.group("port") == null ? name : name + "-" + parts.group("port"),
        first,
        number(parts, "cores", usualCores),
        1024 * number(parts, "gib", usualGib));
  }

  private static int number(Matcher parts, String group, int usual) {
    return parts.group(group) == null ? usual : Integer.parseInt(parts.group(group));
  }

  private static IllegalArgumentException notAMachine(String line) {
    return new IllegalArgumentException("'" + line + "' is not HOST[:FIRST_PORT] [CORES GIB]");
  }
}
