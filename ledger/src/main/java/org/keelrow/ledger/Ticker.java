package org.keelrow.ledger;

import java.time.Duration;

/**
 * When the next block is due. Every replica keeps this time from the blocks that it applies, so a
 * new leader carries on in step.
 */
final class Ticker {
  private final long blockNanos;
  private long dueNanos;

  Ticker(int blockMs, long now) {
    this.blockNanos = Duration.ofMillis(blockMs).toNanos();
    this.dueNanos = now + blockNanos;
  }

  /** A small delay is made up, to keep the beat. After a long one the beat starts afresh. */
  synchronized void blockMade(long now) {
    long late = now - dueNanos;
    dueNanos = (late >= 0 && late < blockNanos / 4 ? dueNanos : now) + blockNanos;
  }

  synchronized Duration untilDue(long now) {
    return Duration.ofNanos(dueNanos - now);
  }
}
