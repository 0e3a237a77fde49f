package org.keelrow.drill.audit;

import java.time.Duration;

/**
 * When to ask a hub again whether it is repaid. Each question costs that hub a millisecond or more,
 * so they thin out the longer it takes. An answer only ever comes later for that.
 */
final class PollPace {
  static final Duration SHORTEST = Duration.ofMillis(50);
  static final Duration LONGEST = Duration.ofSeconds(1);

  /** The gap is one part in so many of the time since the last hand-off. */
  private static final int PARTS = 20;

  private long handOffAt;
  private long askedAt;
  private boolean moreIsComing;

  /**
   * @param isFull whether it had no room left, in which case the next should have hand-offs too
   */
  void onBlock(long nanos, boolean hasHandOffs, boolean isFull) {
    moreIsComing = hasHandOffs && isFull;
    if (hasHandOffs) {
      handOffAt = nanos;
      askedAt = nanos - SHORTEST.toNanos();
    }
  }

  /** If so, the question counts as asked. */
  boolean takeTurn(long nanos) {
    long gap = Math.clamp((nanos - handOffAt) / PARTS, SHORTEST.toNanos(), LONGEST.toNanos());
    boolean isDue = !moreIsComing && nanos - askedAt >= gap;
    askedAt = isDue ? nanos : askedAt;
    return isDue;
  }
}
