package org.keelrow.protocol.engine;

import java.time.Duration;

/**
 * Spreads a shard's work on a block's statuses over the time until the next block. In a mass exit
 * they set off work in every node at once, which would otherwise take all cores from the clients.
 * It holds back only a shard that is ahead, so it never limits how many statuses a block can bring.
 */
final class StatusPace {
  private static final long NANOS_A_STATUS = Duration.ofMillis(1).toNanos();

  private final long longestNanos;
  private int waiting;
  private long nanosEach;
  private long endNanos;

  StatusPace(Duration longest) {
    this.longestNanos = longest.toNanos();
  }

  /**
   * @param statuses all that wait, with those of earlier blocks
   */
  void onBlock(int statuses, long nowNanos) {
    waiting = statuses;
    nanosEach = Math.min(NANOS_A_STATUS, longestNanos / Math.max(1, statuses));
    endNanos = nowNanos + nanosEach * statuses;
  }

  void onTaken(int statuses) {
    waiting -= statuses;
  }

  boolean isAhead(long nowNanos) {
    return waiting > 0 && waiting * nanosEach < endNanos - nowNanos;
  }
}
