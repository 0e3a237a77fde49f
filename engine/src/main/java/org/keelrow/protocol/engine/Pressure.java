package org.keelrow.protocol.engine;

import java.time.Duration;
import org.keelrow.protocol.chain.Params;

/**
 * Tells an overload from a burst, for one queue. A burst comes once, and a client with a window
 * keeps its queue level. Only an overload makes a queue longer than ever, beat after beat, while
 * work gets done. So does a node that is cold or starved for a moment, which is why the queue must
 * also be long, and the work no longer gaining speed. That queue then holds what is done in two
 * beats, and refuses the rest.
 *
 * <p>A beat is a second, or half a block if that is longer.
 */
final class Pressure {
  /** It takes so many beats of growth to overload a queue. */
  private static final int BEATS_OF_GROWTH = 5;

  /** By the last of them it must hold more than is done in so many beats. */
  private static final int BEATS_BORNE = 10;

  /** Work is gaining speed if a beat does so many times the usual. */
  private static final double GAINING = 1.1;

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
    boolean isHopeless = waiting > BEATS_BORNE * Math.max(rate, aBeat) && rate <= GAINING * aBeat;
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
      growths = Math.min(growths + 1, isHopeless ? BEATS_OF_GROWTH : BEATS_OF_GROWTH - 1);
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
