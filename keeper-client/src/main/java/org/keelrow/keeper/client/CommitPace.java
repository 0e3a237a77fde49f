package org.keelrow.keeper.client;

import java.time.Duration;

/**
 * How often a log commits. A commit costs a signature, six frames, three syncs and the wake-ups for
 * all of them, whatever is in it. So commits follow the load: one for so many records, within a
 * shortest and a longest gap. A log that has been quiet has a few in hand, and a lone request does
 * not wait at all.
 */
final class CommitPace {
  static final int RECORDS_A_COMMIT = 48;
  static final long SHORTEST_NANOS = Duration.ofMillis(1).toNanos();
  static final long LONGEST_NANOS = Duration.ofMillis(7).toNanos();

  /** Enough for one open, which a party saves about eight times in a row. */
  static final int IN_HAND = 12;

  /** About how long it takes to follow a change of load. */
  private static final double MEMORY_NANOS = Duration.ofMillis(50).toNanos();

  /** The records of about the last {@link #MEMORY_NANOS}. */
  private double recent;

  private long lastNanos;

  /** The time until which the commits so far have used up the pace. */
  private long spentUntil;

  CommitPace(long nowNanos) {
    lastNanos = nowNanos;

    spentUntil = nowNanos - IN_HAND * LONGEST_NANOS;
  }

  void onCommit(int records, long nowNanos) {
    recent = recent * Math.exp((lastNanos - nowNanos) / MEMORY_NANOS) + records;
    lastNanos = nowNanos;
    long gap =
        Math.clamp(
            (long) (RECORDS_A_COMMIT * MEMORY_NANOS / recent), SHORTEST_NANOS, LONGEST_NANOS);
    // Only a quiet spell puts commits in hand, so under load they are evenly spaced.
    spentUntil =
        Math.min(
            Math.max(spentUntil, nowNanos - IN_HAND * LONGEST_NANOS) + LONGEST_NANOS,
            nowNanos + gap);
  }

  /** How long the next commit must wait. */
  long waitNanos(long nowNanos) {
    return Math.max(0, spentUntil - nowNanos);
  }
}
