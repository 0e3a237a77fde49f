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

  /** Whether its log changed identity after this second, or in it and away from this node's. */
  boolean wasReplacedSince(Served node, long second) {
    return nodes.stream()
        .filter(one -> one.node.logId().equals(node.logId()) && one.replacedAt >= second)
        .anyMatch(one -> one.replacedAt > second || one.node.fingerprint().equals(node.fingerprint()));
  }

  private static Path fileOf(Home keeper) {
    return keeper.folder().resolve("former.toml");
  }
}
