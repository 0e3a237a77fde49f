package org.keelrow.keeper;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.Peers.ServedLog;
import org.keelrow.keeper.quorum.Holdup;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.net.Problem;

/** What an operator is told about the logs that a keeper serves. Each is null if all is well. */
record LogProblems(SyncLoop loop, Peers peers, Quotas quotas) {
  private static final int NAMED = 3;

  /** It cannot vote for one of its nodes yet. */
  @Nullable Problem holdups() {
    return problem(
        Problem.Kind.WAITING,
        "keepers",
        log -> !reasonsToWait(log).isEmpty(),
        logs ->
            "waits for the other keepers of "
                + nodes(logs)
                + "; "
                + logs.stream()
                    .limit(NAMED)
                    .flatMap(log -> reasonsToWait(log).stream())
                    .distinct()
                    .sorted()
                    .collect(Collectors.joining("; ")));
  }

  /** The records of one of its nodes differ from their seal. */
  @Nullable Problem damage() {
    return problem(
        Problem.Kind.FAULT,
        "disk_damaged",
        ServedLog::isDamaged,
        logs -> "has damaged records of " + nodes(logs) + ", and needs a copy from a peer");
  }

  /** One of its nodes has gone on without saves that it holds. */
  @Nullable Problem fork() {
    return problem(
        Problem.Kind.FAULT,
        "log_forked",
        ServedLog::isForked,
        logs ->
            "holds saves that the later log of node "
                + names(logs)
                + " lacks, and may have their only copy. Do not delete its data");
  }

  @Nullable Problem quota() {
    return problem(
        Problem.Kind.FAULT,
        "quota",
        log -> quotas.excess(log.id) != null,
        logs -> "has too little quota or disk for " + nodes(logs));
  }

  /** It is only a warning unless it concerns a log that {@link ServedLog#decidesReadiness}. */
  private @Nullable Problem problem(
      Problem.Kind kind,
      String cause,
      Predicate<ServedLog> test,
      Function<List<ServedLog>, String> detail) {
    return loop.call(
            () -> {
              List<ServedLog> all =
                  peers.logs().stream()
                      .filter(test)
                      .sorted(Comparator.comparing(ServedLog::node))
                      .toList();
              List<ServedLog> deciding = all.stream().filter(ServedLog::decidesReadiness).toList();
              return all.isEmpty()
                  ? Optional.<Problem>empty()
                  : Optional.of(
                      deciding.isEmpty()
                          ? Problem.warning(cause, detail.apply(all))
                          : new Problem(kind, cause, detail.apply(deciding)));
            })
        .orElse(null);
  }

  private static String nodes(List<ServedLog> logs) {
    return logs.size()
        + " of its nodes ("
        + (logs.size() > NAMED ? "such as " + names(logs.subList(0, NAMED)) : names(logs))
        + ")";
  }

  private static String names(List<ServedLog> logs) {
    return logs.stream().map(ServedLog::node).collect(Collectors.joining(", "));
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
