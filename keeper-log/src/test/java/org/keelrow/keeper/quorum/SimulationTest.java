package org.keelrow.keeper.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
  private static final long FROM = Long.getLong("keeper.from", 0);
  private static final int SEEDS = Integer.getInteger("keeper.seeds", 3000);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nothingSavedIsLostAndTheLogRecovers(boolean withALiar) {
    double saved =
        LongStream.range(FROM, FROM + SEEDS)
            .parallel()
            .filter(seed -> new Simulation(seed).hasLiar() == withALiar)
            .map(SimulationTest::run)
            .average()
            .orElseThrow();
    assertThat(saved).as("entries saved in a run, among the faults").isGreaterThan(20);
  }

  @Test
  void longOutagesLoseNoSave() {
    assertThat(savedOnAverage(SEEDS / 6, seed -> new Outages(seed).runLongOnes()))
        .isGreaterThan(20);
  }

  @Test
  void theLastSaveIsDefendedAfterAPowerCutWithOneKeeperDead() {
    assertThat(savedOnAverage(SEEDS / 15, seed -> new Outages(seed).runUntilAPowerCut()))
        .isGreaterThan(5);
  }

  @Test
  void aStandbyTakesOverInTimeAndOnlyWhenItMust() {
    double saved = savedOnAverage(SEEDS / 30, seed -> new StandbySimulation(seed).run());

    assertThat(saved).as("entries saved in a run").isGreaterThan(100);
  }

  @Test
  void aStartThatALiarMakesBeginAgainIsOneTakeover() {
    assertThat(new StandbySimulation(270003261).run()).isGreaterThan(100);
  }

  @Test
  void aStandbyIgnoresOldNewsOverSlowLinks() {
    assertThat(new StandbySimulation(270002842).run()).isGreaterThan(100);
  }

  @Test
  void aCopyThatReadsItsRivalsFirstEntryYieldsToIt() {
    assertThat(new StandbySimulation(89).run()).isGreaterThan(100);
  }

  @Test
  void whatAKeeperCopiesFromItsPeersDelaysNoTakeover() {
    assertThat(new StandbySimulation(3004).run()).isGreaterThan(100);
  }

  @Test
  void aStandbyIgnoresOldNewsWhileKeepersCopyFromEachOther() {
    assertThat(new StandbySimulation(4280).run()).isGreaterThan(100);
  }

  @Test
  void aStandbyIsReadyOnceItHasReadAllThatIsCommitted() {
    assertThat(new StandbySimulation(0).isReadyAfterShortReplies(0)).isTrue();
    assertThat(new StandbySimulation(0).isReadyAfterShortReplies(1)).isFalse();
  }

  @Test
  void aSeedReplays() {
    assertThat(LongStream.range(0, 20).map(SimulationTest::run).toArray())
        .isEqualTo(LongStream.range(0, 20).map(SimulationTest::run).toArray());
  }

  private static double savedOnAverage(int seeds, LongUnaryOperator simulation) {
    return LongStream.range(FROM, FROM + seeds)
        .parallel()
        .map(seed -> run(seed, () -> simulation.applyAsLong(seed)))
        .average()
        .orElseThrow();
  }

  private static long run(long seed) {
    return run(seed, new Simulation(seed)::run);
  }

  private static long run(long seed, LongSupplier simulation) {
    try {
      return simulation.getAsLong();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
    }
  }
}
