package org.keelrow.keeper.client;

import java.time.Duration;

/** Tells distance from load, by the quickest save of the last minute. One thread writes. */
final class KeeperDistance {
  /** See journal/joint-versions.md. */
  private static final long FAR_NANOS = Duration.ofMillis(10).toNanos();

  private static final long MEMORY_NANOS = Duration.ofMinutes(1).toNanos();

  private boolean wasEverNear;
  private long lastNearNanos;
  private volatile boolean far;

  void onSaved(long sentNanos, long nowNanos) {
    if (nowNanos - sentNanos < FAR_NANOS) {
      wasEverNear = true;
      lastNearNanos = nowNanos;
    }
    far = !wasEverNear || nowNanos - lastNearNanos > MEMORY_NANOS;
  }

  boolean isFar() {
    return far;
  }
}
