package org.keelrow.keeper.client;

import java.time.Duration;

/**
 * How often a log commits. A commit costs a signature, eight frames, four syncs and the wake-ups
 * for all of them, whatever is in it. So commits are one and a half usual saves apart: a write then
 * waits less for company than for the disks, and a network that is short of time commits less
 * often. A log that has been quiet has a few in hand, and a lone request does not wait at all.
 */
final class CommitPace {
  static final long SHORTEST_NANOS = Duration.ofMillis(1).toNanos();
  static final long LONGEST_NANOS = Duration.ofMillis(7).toNanos();

  /** Enough for one open, which a party saves about eight times in a row. */
  static final int IN_HAND = 12;

  /** Each save moves the gap by one part in so many, so it finds their median and not a stall. */
  private static final int STEPS = 32;

  private final long shortestNanos;
  private long gapNanos;

  /** The time until which the commits so far have used up the pace. */
  private long spentUntil;

  /**
   * @param cores of the machine. A single one would pay for more commits with its parties' time.
   */
  CommitPace(int cores, long nowNanos) {
    shortestNanos = cores == 1 ? LONGEST_NANOS : SHORTEST_NANOS;
    gapNanos = shortestNanos;
    spentUntil = nowNanos - IN_HAND * LONGEST_NANOS;
  }

  void onCommit(long nowNanos) {
    // Only a quiet spell puts commits in hand, so under load they are evenly spaced.
    spentUntil =
        Math.min(
            Math.max(spentUntil, nowNanos - IN_HAND * LONGEST_NANOS) + LONGEST_NANOS,
            nowNanos + gapNanos);
  }

  void onSaved(long tookNanos) {
    long step = Long.signum(tookNanos * 3 / 2 - gapNanos) * gapNanos / STEPS;
    gapNanos = Math.clamp(gapNanos + step, shortestNanos, LONGEST_NANOS);
  }

  /** How long the next commit must wait. */
  long waitNanos(long nowNanos) {
    return Math.max(0, spentUntil - nowNanos);
  }

  /** How long a commit that is due waits for a node that is still at work. */
  long gatherNanos() {
    return gapNanos / 2;
  }
}
