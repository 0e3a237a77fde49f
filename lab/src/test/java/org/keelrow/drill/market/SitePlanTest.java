package org.keelrow.drill.market;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.drill.scenario.Scenario;
import org.keelrow.drill.scenario.ScenarioFile;

class SitePlanTest {
  @ParameterizedTest
  @CsvSource({"2, 5, 0", "3, 3, 0", "3, 5, 0", "3, 5, 8", "3, 5, 25", "4, 3, 12", "8, 5, 0"})
  void everySiteHasBothKindsOfTraderAndAShareOfEachQuorum(int sites, int replicas, int keepers) {
    Scenario scenario =
        ScenarioFile.parse(
            "ledger = { replicas = %d }\nnetwork = { sites = %d, keepers = %d, standby_hubs = [0] }"
                .formatted(replicas, sites, keepers),
            "sites",
            0.001);
    SitePlan plan = new SitePlan(scenario);

    assertThat(plan.siteOf("hub-0")).isZero();
    assertThat(plan.siteOf("hub-0-standby")).isNotZero();
    for (int site : IntStream.range(0, sites).toArray()) {
      assertThat(
              IntStream.range(0, scenario.network().traders())
                  .filter(trader -> plan.siteOf(plan.hostOfTrader(trader)) == site)
                  .map(trader -> trader % 2))
          .contains(0, 1);
      assertThat(plan.keepersOf("hub-0").stream().filter(i -> plan.siteOfKeeper(i) == site))
          .hasSizeLessThanOrEqualTo(2);
      assertThat(IntStream.range(0, replicas).filter(i -> plan.siteOf("ledger-" + i) == site))
          .hasSizeLessThanOrEqualTo(Math.ceilDiv(replicas, sites));
    }
  }
}
