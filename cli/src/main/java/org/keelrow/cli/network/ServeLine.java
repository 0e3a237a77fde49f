package org.keelrow.cli.network;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.stream.Stream;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Screen;
import org.keelrow.deploy.Home;
import org.keelrow.keeper.admission.NameProof;
import org.keelrow.net.ConfigException;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.ProcessConfig.Served;

/** The text of a {@code keeper serve} line, which ends in a proof of all that comes before. */
record ServeLine(Served node, NameProof proof) {
  /** Keepers that admit a node need no line, so keys that do not open stop no command. */
  static String of(Home home, Screen screen) {
    Served node = home.asServed();
    String line =
        "keelrow keeper serve %s/%s --keepers %s"
            .formatted(
                node.fingerprint(),
                node.logKeys().stream().map(Fingerprint::toString).collect(joining("/")),
                node.keepers().stream().map(Cards::of).collect(joining(",")));
    try {
      return line + "+" + home.signName().text();
    } catch (ConfigException e) {
      screen.note(
          "This line is not signed, so keepers may refuse it. 'keelrow keeper use' prints a signed"
              + " one once the node's keys open. "
              + e.getMessage());
      return line;
    }
  }

  static ServeLine parse(String name, List<String> keepers, List<Served> known) {
    String[] parts = String.join(",", keepers).split("\\+", 2);
    try {
      List<Endpoint> cards = Stream.of(parts[0].split(",", -1)).map(Cards::parse).toList();
      return new ServeLine(
          named(name, known).withKeepers(cards),
          parts.length == 1 ? NameProof.NONE : NameProof.parse(parts[1]));
    } catch (IllegalArgumentException e) {
      throw Failure.usage("Copy the whole line again, since " + e.getMessage() + ".");
    }
  }

  /** A name with no log's id means the log that is served here for that node, if any. */
  static Served named(String name, List<Served> known) {
    List<Fingerprint> parts;
    try {
      parts = Stream.of(name.split("/", 3)).map(Fingerprint::parse).toList();
    } catch (IllegalArgumentException e) {
      throw Failure.usage(String.valueOf(e.getMessage()));
    }
    Fingerprint node = parts.getFirst();
    return parts.size() > 1
        ? Served.withKeys(node, parts.subList(1, parts.size()), List.of())
        : known.stream()
            .filter(one -> one.fingerprint().equals(node))
            .findAny()
            .orElse(new Served(node, List.of()))
            .withQuota(null);
  }
}
