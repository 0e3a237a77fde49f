package org.keelrow.deploy;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.ProcessConfig.Served;
import org.keelrow.net.TomlFiles;

/** A keeper's {@code former.toml}: the nodes that it has shut out or forgotten. */
record FormerNames(List<Name> nodes) {
  /**
   * @param replacedAt when its successor's line was signed, in seconds since 1970, or 0 if it was
   *     only forgotten
   */
  record Name(
      @JsonProperty(required = true) Served node, @JsonProperty("replaced_at") long replacedAt) {}

  static FormerNames at(Home keeper) {
    return Files.exists(fileOf(keeper))
        ? TomlFiles.read(fileOf(keeper), FormerNames.class)
        : new FormerNames(List.of());
  }

  static void add(Home keeper, Served node, long replacedAt) {
    Name name =
        new Name(Served.withKeys(node.fingerprint(), node.logKeys(), List.of()), replacedAt);
    TomlFiles.write(
        fileOf(keeper),
        new FormerNames(
            Stream.concat(at(keeper).nodes.stream(), Stream.of(name)).distinct().toList()));
  }

  List<Served> of(Fingerprint log) {
    return nodes.stream().map(Name::node).filter(node -> node.logId().equals(log)).toList();
  }

  boolean hasShutOut(Served node) {
    return changesOf(node).anyMatch(one -> one.node.fingerprint().equals(node.fingerprint()));
  }

  boolean hasChangeAfter(Served node, long second) {
    return changesOf(node).anyMatch(one -> one.replacedAt > second);
  }

  private Stream<Name> changesOf(Served node) {
    return nodes.stream()
        .filter(one -> one.node.logId().equals(node.logId()) && one.replacedAt > 0);
  }

  private static Path fileOf(Home keeper) {
    return keeper.folder().resolve("former.toml");
  }
}
