package org.keelrow.keeper.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int SEEDS = Integer.getInteger("keeper.seeds", 1000);

  @Test
  void nothingSavedIsLostAndTheLogRecovers() {
    long saved = LongStream.range(0, SEEDS).parallel().map(SimulationTest::run).sum();
    assertThat(saved / SEEDS).as("entries saved in a run, among the faults").isGreaterThan(20);
  }

  @Test
  void aSeedReplays() {
    assertThat(LongStream.range(0, 20).map(SimulationTest::run).toArray())
        .isEqualTo(LongStream.range(0, 20).map(SimulationTest::run).toArray());
  }

  private static long run(long seed) {
    try {
      return new Simulation(seed).run();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
    }
  }
}
