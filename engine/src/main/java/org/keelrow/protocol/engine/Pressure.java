package org.keelrow.protocol.engine;

import java.time.Duration;

/**
 * Tells an overload from a burst, for one queue. A burst comes once, and a client with a window
 * keeps its queue level. Only an overload makes a queue longer than ever, second after second,
 * while work gets done. That queue then holds what is done in a second, and refuses the rest.
 */
final class Pressure {
  /** After so many seconds of growth a queue is overloaded. */
  static final int SECONDS_OF_GROWTH = 5;

  private static final long SECOND = Duration.ofSeconds(1).toNanos();
  private static final long CALM_NANOS = Duration.ofSeconds(3).toNanos();

  private long sinceNanos;
  private long refusedNanos;
  private int done;
  private double perSecond;
  private int longest;
  private int growths;

  /** Something has to wait, and nothing did. */
  void onQueued(long nanos) {
    if (!isOverloaded(nanos)) {
      sinceNanos = nanos;
      done = 0;
      perSecond = 0;
      longest = 0;
      growths = 0;
    }
  }

  /** Only work that is done measures anything, so an outage is never taken for an overload. */
  void onDone(long nanos, int waiting) {
    done++;
    if (nanos - sinceNanos < SECOND) {
      return;
    }
    double rate = (double) done * SECOND / (nanos - sinceNanos);
    perSecond = perSecond == 0 ? rate : (perSecond + rate) / 2;
    sinceNanos = nanos;
    done = 0;
    if (isOverloaded(nanos)) {
      return;
    }
    if (waiting <= room() || growths == SECONDS_OF_GROWTH) {
      longest = 0;
      growths = 0;
    } else if (waiting > longest + perSecond / 20) {
      longest = waiting;
      growths++;
      refusedNanos = nanos;
    }
  }

  /** Whether a queue of this length must refuse one. */
  boolean refuses(int waiting, long nanos) {
    boolean refuses = isOverloaded(nanos) && waiting > room();
    refusedNanos = refuses ? nanos : refusedNanos;
    return refuses;
  }

  boolean isOverloaded(long nanos) {
    return growths == SECONDS_OF_GROWTH && nanos - refusedNanos < CALM_NANOS;
  }

  private int room() {
    return (int) Math.ceil(perSecond);
  }
}
