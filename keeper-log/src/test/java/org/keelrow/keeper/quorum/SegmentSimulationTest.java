package org.keelrow.keeper.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SegmentSimulationTest {
  private static final long FROM = Long.getLong("keeper.from", 0);
  private static final int SEEDS = Integer.getInteger("keeper.seeds", 200);

  @Test
  void noListedSegmentIsLostAndEveryDiskComesToHoldJustThose() {
    double listed =
        LongStream.range(FROM, FROM + SEEDS)
            .parallel()
            .map(SegmentSimulationTest::run)
            .average()
            .orElseThrow();
    assertThat(listed).as("segments listed in a run").isGreaterThan(3);
  }

  /** Every eighth run of the log has faults of disks, and keeps its keepers. */
  static long run(long seed) {
    try {
      return new SimHistory(new Simulation(8 * seed)).run();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
    }
  }
}
