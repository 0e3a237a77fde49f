package org.keelrow.keeper.client;

import java.time.Duration;

/**
 * How long saves take. It tells distance from load, by the quickest save of the last minute. One
 * thread writes.
 */
final class KeeperDistance {
  /** See journal/joint-versions.md. */
  private static final long FAR_NANOS = Duration.ofMillis(10).toNanos();

  private static final long MEMORY_NANOS = Duration.ofMinutes(1).toNanos();

  /** Each save moves the usual time by one part in so many, which finds their median. */
  private static final int STEPS = 16;

  private static final long QUICKEST_NANOS = Duration.ofMillis(1).toNanos() / 2;

  /**
   * Sparing a keeper takes 6% off the processor time of quick saves, but lengthens their tail. See
   * journal/quiet-nodes.md.
   */
  private static final long SLOW_NANOS = Duration.ofMillis(4).toNanos();

  private long usualNanos = QUICKEST_NANOS;
  private boolean wasEverNear;
  private long lastNearNanos;
  private volatile boolean far;

  void onSaved(long sentNanos, long nowNanos) {
    long step = Long.signum(nowNanos - sentNanos - usualNanos) * usualNanos / STEPS;
    usualNanos = Math.max(QUICKEST_NANOS, usualNanos + step);
    if (nowNanos - sentNanos < FAR_NANOS) {
      wasEverNear = true;
      lastNearNanos = nowNanos;
    }
    far = !wasEverNear || nowNanos - lastNearNanos > MEMORY_NANOS;
  }

  /** A save that has taken this long waits for a keeper that is slower than usual. */
  long lateAfterNanos() {
    return 2 * usualNanos;
  }

  /** Whether the keepers or this node are loaded, or far apart. */
  boolean areSavesSlow() {
    return usualNanos >= SLOW_NANOS;
  }

  boolean isFar() {
    return far;
  }
}
