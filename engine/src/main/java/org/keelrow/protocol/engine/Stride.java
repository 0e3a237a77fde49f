package org.keelrow.protocol.engine;

/**
 * How many messages, commands or records one party gets through in a turn's budget. A party has no
 * clock, and most of a step's cost comes at the end of its flush, so it is told a number.
 */
final class Stride {
  /** Fewer would spend the turn on what every flush costs. */
  static final int FEWEST = 32;

  static final int MOST = 512;

  private int steps = 2 * FEWEST;

  int steps() {
    return steps;
  }

  /**
   * @param leftWork whether the flush stopped for want of steps
   */
  void onFlush(long tookNanos, boolean leftWork) {
    if (tookNanos > RunQueue.TURN_NANOS) {
      steps = Math.max(FEWEST, steps * 3 / 4);
    } else if (leftWork) {
      steps = Math.min(MOST, steps * 3 / 2);
    }
  }
}
