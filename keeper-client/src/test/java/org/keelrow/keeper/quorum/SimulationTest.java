package org.keelrow.keeper.quorum;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int SEEDS = Integer.getInteger("keeper.seeds", 3000);

  @Test
  void nothingSavedIsLostAndTheLogRecovers() {
    long saved = LongStream.range(0, SEEDS).map(seed -> run(seed, false)).sum();
    assertThat(saved / SEEDS).as("entries saved in a run, among the faults").isGreaterThan(20);
  }

  @Test
  void oneLyingKeeperLosesNoSaveAndStopsNobody() {
    long saved = LongStream.range(0, SEEDS / 3).map(seed -> run(seed, true)).sum();
    assertThat(saved / (SEEDS / 3)).as("entries saved in a run, among the lies").isGreaterThan(20);
  }

  @Test
  void longOutagesLoseNoSave() {
    for (long seed = 0; seed < SEEDS / 6; seed++) {
      assertThatCode(new Simulation(seed, false)::runWithLongOutages)
          .as("seed %d", seed)
          .doesNotThrowAnyException();
    }
  }

  @Test
  void theLastSaveIsDefendedAfterAPowerCutWithOneKeeperDead() {
    for (long seed = 0; seed < SEEDS / 15; seed++) {
      assertThatCode(new Simulation(seed, false)::runUntilAPowerCut)
          .as("seed %d", seed)
          .doesNotThrowAnyException();
    }
  }

  @Test
  void aSeedReplays() {
    assertThat(LongStream.range(0, 20).map(seed -> run(seed, false)).toArray())
        .isEqualTo(LongStream.range(0, 20).map(seed -> run(seed, false)).toArray());
  }

  private static long run(long seed, boolean withLiar) {
    try {
      return new Simulation(seed, withLiar).run();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
    }
  }
}
