package org.keelrow.protocol.engine;

import java.time.Duration;
import org.keelrow.protocol.chain.Params;

/**
 * Tells an overload from a burst, for one queue. A burst comes once, and a client with a window
 * keeps its queue level. Only an overload makes a queue longer than ever, beat after beat, while
 * work gets done. That queue then holds what is done in two beats, and refuses the rest.
 *
 * <p>A beat is a second, or half a block if that is longer.
 */
final class Pressure {
  /** After so many beats of growth a queue is overloaded. */
  private static final int BEATS_OF_GROWTH = 5;

  private static final int BEATS_HELD = 2;

  /** An overload is over once nothing has been refused for so long. */
  private static final int CALM_BEATS = 3;

  private final long beatNanos;
  private long sinceNanos;
  private long refusedNanos;
  private int done;
  private double aBeat;
  private int longest;
  private int growths;

  Pressure(Params params) {
    beatNanos = Duration.ofMillis(Math.max(1000, params.blockMs() / 2)).toNanos();
  }

  /** Something has to wait, and nothing did. */
  void onQueued(long nanos) {
    if (!isOverloaded(nanos)) {
      sinceNanos = nanos;
      done = 0;
      aBeat = 0;
      longest = 0;
      growths = 0;
    }
  }

  /** Only work that is done measures anything, so an outage is never taken for an overload. */
  void onDone(long nanos, int waiting) {
    done++;
    if (nanos - sinceNanos < beatNanos) {
      return;
    }
    double rate = (double) done * beatNanos / (nanos - sinceNanos);
    aBeat = aBeat == 0 ? rate : (aBeat + rate) / 2;
    sinceNanos = nanos;
    done = 0;
    if (isOverloaded(nanos)) {
      return;
    }
    if (waiting <= room() || growths == BEATS_OF_GROWTH) {
      longest = 0;
      growths = 0;
    } else if (waiting > longest + aBeat / 20) {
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
    return growths == BEATS_OF_GROWTH && nanos - refusedNanos < CALM_BEATS * beatNanos;
  }

  private int room() {
    return (int) Math.ceil(BEATS_HELD * aBeat);
  }
}
