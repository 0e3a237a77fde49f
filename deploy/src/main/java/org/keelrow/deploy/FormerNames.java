package org.keelrow.deploy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.ProcessConfig.Served;
import org.keelrow.net.TomlFiles;

/** A keeper's {@code former.toml}: the nodes that it has shut out or forgotten, oldest first. */
record FormerNames(List<Served> nodes) {
  static FormerNames at(Home keeper) {
    return Files.exists(fileOf(keeper))
        ? TomlFiles.read(fileOf(keeper), FormerNames.class)
        : new FormerNames(List.of());
  }

  static void add(Home keeper, Served node) {
    Served name = Served.withKeys(node.fingerprint(), node.logKeys(), List.of());
    TomlFiles.write(
        fileOf(keeper),
        new FormerNames(
            Stream.concat(at(keeper).nodes.stream(), Stream.of(name)).distinct().toList()));
  }

  List<Served> of(Fingerprint log) {
    return nodes.stream().filter(node -> node.logId().equals(log)).toList();
  }

  private static Path fileOf(Home keeper) {
    return keeper.folder().resolve("former.toml");
  }
}
