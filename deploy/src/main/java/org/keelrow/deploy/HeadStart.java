package org.keelrow.deploy;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Lets a node that shares its one core with a keeper start first. Its parties wait for it, while
 * the keeper's nodes have others. The core is never left idle for this, so nodes that wait for each
 * other's keepers lose nothing.
 */
final class HeadStart {
  static final Duration LONGEST = Duration.ofSeconds(15);

  private static final Duration SAMPLE = Duration.ofMillis(500);

  /** A node that uses less of a sample than this is waiting. */
  private static final Duration BUSY = Duration.ofMillis(100);

  private Duration sampledAt = Duration.ZERO;
  private Duration sampledCpu = Duration.ZERO;
  private boolean over;

  /**
   * @param elapsed since the node was started
   * @param cpu what it has used since
   * @param serves asked only now and then
   */
  boolean isOver(Duration elapsed, Duration cpu, BooleanSupplier serves) {
    if (elapsed.minus(sampledAt).compareTo(SAMPLE) >= 0) {
      over |=
          elapsed.compareTo(LONGEST) >= 0
              || cpu.minus(sampledCpu).compareTo(BUSY) < 0
              || serves.getAsBoolean();
      sampledAt = elapsed;
      sampledCpu = cpu;
    }
    return over;
  }
}
