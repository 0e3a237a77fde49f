package org.keelrow.keeper.quorum;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How long a standby lets its node be silent. From the third takeover in ten minutes on, each
 * doubles that, so that two copies on bad links do not take turns for ever. A process has one,
 * which counts the takeovers that it made and those that it suffered.
 */
public final class Backoff {
  static final long LEAST_MILLIS = 3000;
  private static final long MOST_MILLIS = 80_000;
  private static final long MEMORY_MILLIS = 600_000;
  private static final int FREE = 2;
  private static final int MOST_DOUBLINGS = 5;

  private final Deque<Long> takeovers = new ArrayDeque<>();

  public synchronized void onTakeover(long nowMillis) {
    takeovers.add(nowMillis);
  }

  public synchronized long waitMillis(long nowMillis) {
    takeovers.removeIf(at -> nowMillis - at >= MEMORY_MILLIS);
    return Math.min(
        MOST_MILLIS, LEAST_MILLIS << Math.clamp(takeovers.size() - FREE, 0, MOST_DOUBLINGS));
  }
}
