package org.keelrow.deploy;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.keelrow.net.Address;
import org.keelrow.net.PlainFiles;

/**
 * A host that runs a share of a network.
 *
 * @param name the name of its folder
 * @param first the address by which the others reach it, with the first port that it may use
 * @param site the name of the hosts that may fail together with it, or empty
 */
public record Machine(String name, Address first, int cores, int memoryMb, String site) {
  public static final int USUAL_FIRST_PORT = 7400;
  public static final int USUAL_CORES = 1;
  public static final int USUAL_GIB = 4;

  private static final Pattern LINE =
      Pattern.compile(
          "(?:(?<host>[A-Za-z0-9][A-Za-z0-9.-]*|\\[[\\p{XDigit}:.]+])(?::(?<port>\\d{1,5}))?"
              + "|(?<ipv6>[\\p{XDigit}:.]+))"
              + "(?:\\s+(?<cores>[1-9]\\d{0,2})\\s+(?<gib>[1-9]\\d{0,4}))?"
              + "(?:\\s+site=(?<site>[\\p{L}\\p{N}][\\p{L}\\p{N}._-]*))?");

  public Machine(String name, Address first, int cores, int memoryMb) {
    this(name, first, cores, memoryMb, "");
  }

  /** Reads a file with a line for each machine. A # starts a comment. */
  public static List<Machine> read(Path file, int usualCores, int usualGib) {
    List<Machine> machines =
        PlainFiles.read(file)
            .lines()
            .map(line -> line.replaceFirst("#.*", "").strip())
            .filter(line -> !line.isEmpty())
            .map(line -> parse(line, usualCores, usualGib))
            .toList();
    List<Machine> nowhere = machines.stream().filter(machine -> machine.site.isEmpty()).toList();
    if (!nowhere.isEmpty() && nowhere.size() < machines.size()) {
      throw new IllegalArgumentException(
          nowhere.getFirst().name + " has no site=NAME. Give every host one, or none");
    }
    if (machines.stream().map(Machine::name).distinct().count() < machines.size()) {
      throw new DeployException("A machine is listed twice.");
    }
    return machines;
  }

  /**
   * Reads {@code HOST[:FIRST_PORT] [CORES GIB] [site=NAME]}. Before a port, an IPv6 host is in
   * brackets.
   */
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
        1024 * number(parts, "gib", usualGib),
        Objects.requireNonNullElse(parts.group("site"), ""));
  }

  /** Whether this is its site, its host, its host and first port, or its folder. */
  public boolean isNamedBy(String word) {
    return !word.isEmpty() && List.of(site, first.host(), first.toString(), name).contains(word);
  }

  /** As {@link #parse} reads it. */
  String line() {
    boolean hasPort = !parse(first.host(), cores, USUAL_GIB).name.equals(name);
    return (hasPort ? first : first.host())
        + " "
        + cores
        + " "
        + memoryMb / 1024
        + (site.isEmpty() ? "" : " site=" + site);
  }

  private static int number(Matcher parts, String group, int usual) {
    return parts.group(group) == null ? usual : Integer.parseInt(parts.group(group));
  }

  private static IllegalArgumentException notAMachine(String line) {
    return new IllegalArgumentException(
        "'" + line + "' is not HOST[:FIRST_PORT] [CORES GIB] [site=NAME]");
  }
}
