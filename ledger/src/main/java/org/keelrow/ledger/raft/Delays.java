package org.keelrow.ledger.raft;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Problem;

/** How long this replica's disk and its calls to the others have lately taken. */
final class Delays {
  private static final Duration REMEMBERED = Duration.ofSeconds(15);
  private static final Duration SLOW_SYNC = Duration.ofSeconds(1);
  private static final Duration SLOW_ROUND_TRIP = Duration.ofMillis(500);

  /** One slow measurement may be a pause of this process. */
  private static final int SLOW_IN_A_ROW = 3;

  /**
   * Greetings, at one a second. They are counted, so that a process that was frozen blames nobody.
   */
  private static final int UNANSWERED_WHEN_AWAY = 8;

  private record Route(int peer, Call call) {}

  private record Sample(Duration took, long endedNanos, int slowInARow) {
    static Sample after(@Nullable Sample last, long startedNanos, Duration slow) {
      long now = System.nanoTime();
      Duration took = Duration.ofNanos(now - startedNanos);
      int earlier = last == null ? 0 : last.slowInARow;
      return new Sample(took, now, took.compareTo(slow) < 0 ? 0 : earlier + 1);
    }

    boolean isRecent() {
      return System.nanoTime() - endedNanos < REMEMBERED.toNanos();
    }
  }

  private final Map<Route, Sample> calls = new ConcurrentHashMap<>();
  private final Map<Integer, Integer> unanswered = new ConcurrentHashMap<>();
  private volatile Sample sync = new Sample(Duration.ZERO, 0, 0);

  void synced(long startedNanos) {
    sync = Sample.after(sync, startedNanos, SLOW_SYNC);
  }

  /** Makes a call, and notes how long it took if it is answered. */
  CompletableFuture<byte[]> timed(Peers peers, int peer, byte[] request) {
    long started = System.nanoTime();
    if (Call.of(request) == Call.TERM) {
      unanswered.merge(peer, 1, Integer::sum);
    }
    CompletableFuture<byte[]> reply = peers.call(peer, request);
    reply.thenRun(() -> unanswered.remove(peer));
    reply.thenRun(
        () ->
            calls.compute(
                new Route(peer, Call.of(request)),
                (_, last) -> Sample.after(last, started, SLOW_ROUND_TRIP)));
    return reply;
  }

  boolean isAway(int peer) {
    return unanswered.getOrDefault(peer, 0) >= UNANSWERED_WHEN_AWAY;
  }

  Duration sync() {
    return sync.took;
  }

  /** The longest that a vote or an append seems to take. */
  Duration longest() {
    return calls.values().stream()
        .filter(Sample::isRecent)
        .map(Sample::took)
        .reduce(sync.took, (one, other) -> one.compareTo(other) > 0 ? one : other);
  }

  @Nullable Problem warning() {
    Sample disk = sync;
    if (disk.slowInARow >= SLOW_IN_A_ROW) {
      return Problem.warning("disk_slow", "its disk takes " + disk.took.toMillis() + " ms a sync");
    }
    for (Map.Entry<Route, Sample> call : calls.entrySet()) {
      Sample link = call.getValue();
      if (call.getKey().call == Call.TERM && link.isRecent() && link.slowInARow >= SLOW_IN_A_ROW) {
        return Problem.warning(
            "link_slow",
            "a round trip to replica "
                + call.getKey().peer
                + " takes "
                + link.took.toMillis()
                + " ms");
      }
    }
    return null;
  }
}
