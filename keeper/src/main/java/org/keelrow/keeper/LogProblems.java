package org.keelrow.keeper;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.Peers.ServedLog;
import org.keelrow.keeper.quorum.Holdup;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.net.Problem;

/** What an operator is told about the logs that a keeper serves. Each is null if all is well. */
record LogProblems(SyncLoop loop, Peers peers, Quotas quotas) {
  /** It cannot vote for one of its nodes yet. */
  @Nullable Problem holdups() {
    Set<String> reasons = new TreeSet<>();
    List<String> nodes =
        nodesWhere(
            log -> {
              List<String> found = reasonsToWait(log);
              reasons.addAll(found);
              return !found.isEmpty();
            });
    return nodes.isEmpty()
        ? null
        : Problem.waitingFor(
            "keepers",
            "the other keepers of "
                + nodes.size()
                + " of its nodes; "
                + String.join("; ", reasons));
  }

  /** The records of one of its nodes differ from their seal. */
  @Nullable Problem damage() {
    int damaged = nodesWhere(ServedLog::isDamaged).size();
    return damaged == 0
        ? null
        : Problem.fault(
            "disk_damaged",
            "has damaged records of " + damaged + " of its nodes, and needs a copy from a peer");
  }

  /** One of its nodes has gone on without saves that it holds. */
  @Nullable Problem fork() {
    List<String> nodes = nodesWhere(ServedLog::isForked);
    return nodes.isEmpty()
        ? null
        : Problem.fault(
            "log_forked",
            "holds saves that the later log of node "
                + String.join(", ", nodes)
                + " lacks, and may have their only copy. Do not delete its data");
  }

  @Nullable Problem quota() {
    int over = nodesWhere(log -> quotas.excess(log.id) != null).size();
    return over == 0
        ? null
        : Problem.fault("quota", "has too little quota or disk for " + over + " of its nodes");
  }

  private List<String> nodesWhere(Predicate<ServedLog> test) {
    return loop.call(
        () -> peers.logs().stream().filter(test).map(ServedLog::node).sorted().toList());
  }

  private static List<String> reasonsToWait(ServedLog log) {
    List<String> reasons = new ArrayList<>();
    if (log.replica.condition() == Replica.Condition.UNCHECKED) {
      reasons.add("it is still checking its own records");
    }
    if (log.hasFilesAside()) {
      reasons.add("it has yet to get back what it set aside");
    }
    log.acceptor.holdups().forEach(holdup -> reasons.add(words(holdup)));
    return reasons;
  }

  private static String words(Holdup holdup) {
    return "the keeper at "
        + holdup.peer().address()
        + switch (holdup.reason()) {
          case SILENT -> " gives no valid answer";
          case CLAIMS_MORE -> " claims a longer log than it has shown";
          case BLANK -> " has lost its files";
        };
  }
}
