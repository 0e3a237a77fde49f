package org.keelrow.keeper.client;

import java.time.Duration;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.keelrow.keeper.quorum.Writer;

/**
 * Says which keeper's copy of an entry can wait. Two keepers save it, and a packet and a sync cost
 * far more than its bytes, so the slowest gets several entries at a time. Each time that all three
 * get one, they race, which shows who is the slowest.
 */
final class Thrift {
  /** About how many races it takes to follow a change. */
  private static final int MEMORY = 16;

  /** A longer stall counts as this, so that it is soon forgotten. */
  private static final long LONGEST_NANOS = Duration.ofMillis(30).toNanos();

  private final long holdNanos;
  private final long[] usualNanos = new long[Writer.KEEPERS];
  private final boolean[] racing = new boolean[Writer.KEEPERS];
  private long raceSeq;
  private long raceNanos;
  private long lastToAllNanos;

  /**
   * @param hold for how long after an entry went to all, later ones may go to two
   */
  Thrift(Duration hold, long now) {
    this.holdNanos = hold.toNanos();
    this.lastToAllNanos = now - holdNanos;
  }

  /**
   * The keeper to spare this entry for now, or {@link Writer#NOBODY}.
   *
   * @param behind whether an earlier entry is still not saved
   */
  int toSpare(long seq, boolean behind, long now) {
    if (!behind && now - lastToAllNanos < holdNanos) {
      return IntStream.range(0, Writer.KEEPERS)
          .boxed()
          .max(Comparator.comparingLong(keeper -> usualNanos[keeper]))
          .orElseThrow();
    }
    lastToAllNanos = now;
    if (!behind) {
      for (int keeper = 0; keeper < Writer.KEEPERS; keeper++) {
        onMatched(keeper, raceSeq, now); // One that has not answered the last race has lost it.
        racing[keeper] = true;
      }
      raceSeq = seq;
      raceNanos = now;
    }
    return Writer.NOBODY;
  }

  void onMatched(int keeper, long seq, long now) {
    if (racing[keeper] && seq >= raceSeq) {
      racing[keeper] = false;
      long took = Math.min(now - raceNanos, LONGEST_NANOS);
      usualNanos[keeper] += (took - usualNanos[keeper]) / MEMORY;
    }
  }
}
