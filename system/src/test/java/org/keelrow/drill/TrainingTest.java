package org.keelrow.drill;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.keelrow.drill.market.Market;
import org.keelrow.drill.scenario.Scenario;
import org.keelrow.drill.scenario.ScenarioFile;

class TrainingTest {
  @Test
  void itsScenarioIsAMarketWhoseExitingHubCanBeKilledAlone() throws Exception {
    Scenario scenario = Training.scenario();

    assertThat(new Market(scenario).deals()).isNotEmpty();
    assertThat(scenario.namedHubs()).containsExactly(0);
  }

  @Test
  void onlyALargeDrillWaitsForIt() {
    String text = "[book]\ncontracts = %d\n[[phase]]\nname = 'a'\nseconds = 1\nupdates_per_s = %d";

    assertThat(Training.isLarge(ScenarioFile.parse(text.formatted(100, 100), "a", 1))).isFalse();
    assertThat(Training.isLarge(ScenarioFile.parse(text.formatted(100, 9000), "a", 1))).isTrue();
    assertThat(Training.isLarge(ScenarioFile.parse(text.formatted(200000, 1), "a", 1))).isTrue();
  }
}
