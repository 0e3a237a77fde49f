package org.keelrow.keeper;

import static java.util.stream.Collectors.toSet;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.seal.Proofs;
import org.keelrow.keeper.seal.Signatures;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.ProcessConfig.Served;

/**
 * The nodes that a keeper serves.
 *
 * @param logs the log that each node's TLS identity may use
 * @param configured the other keepers that its own config names
 * @param own the logs that its own config names
 */
record Roster(
    Map<Fingerprint, Served> byLog,
    Map<Fingerprint, Fingerprint> logs,
    Set<Endpoint> configured,
    Set<Fingerprint> own) {
  /** Throws {@link IllegalArgumentException} if a node is listed with two logs. */
  static Roster of(List<Served> nodes) {
    return of(nodes, List.of());
  }

  static Roster of(List<Served> nodes, List<Served> admitted) {
    Map<Fingerprint, Served> byLog = new HashMap<>();
    Map<Fingerprint, Fingerprint> logs = new HashMap<>();
    for (Served node : Stream.concat(nodes.stream(), admitted.stream()).toList()) {
      byLog.put(node.logId(), node);
      if (!logs.computeIfAbsent(node.fingerprint(), _ -> node.logId()).equals(node.logId())) {
        throw new IllegalArgumentException(
            "serves: node " + node.fingerprint().brief() + " is listed with two logs");
      }
    }
    return new Roster(
        Map.copyOf(byLog),
        Map.copyOf(logs),
        nodes.stream().flatMap(node -> node.keepers().stream()).collect(toSet()),
        nodes.stream().map(Served::logId).collect(toSet()));
  }

  boolean isGuest(Fingerprint log) {
    return !own.contains(log);
  }

  boolean isNodeOf(Fingerprint log, Fingerprint identity) {
    return log.equals(logs.get(identity));
  }

  List<Fingerprint> keysOf(Fingerprint log) {
    Served node = byLog.get(log);
    return node == null ? List.of(log) : node.logKeys();
  }

  Proofs proofs(Fingerprint log) {
    return new Proofs(keysOf(log), Signatures.ECDSA);
  }

  @Nullable Integer quotaMb(Fingerprint log) {
    Served node = byLog.get(log);
    return node == null ? null : node.quotaMb();
  }

  /** An operator knows a log's node by its TLS identity. */
  String name(Fingerprint log) {
    Served node = byLog.get(log);
    return (node == null ? log : node.fingerprint()).brief();
  }
}
