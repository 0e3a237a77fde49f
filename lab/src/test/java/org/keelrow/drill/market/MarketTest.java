package org.keelrow.drill.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.drill.scenario.ScenarioFile;

class MarketTest {
  private static Market market(String text) {
    return new Market(ScenarioFile.parse(text, "test", 1));
  }

  @Test
  void opensThatChooseTheirPathHaveOneWithoutAHubThatIsLost() {
    Market market =
        market(
            """
            network = { hubs = 8, traders = 40 }
            book = { contracts = 1 }
            phase = [{ seconds = 2, opens_per_s = 100, opens_choose_path = true }]
            fault = [{ at_s = 1, do = "kill", target = "hub:0" }]
            """);

    assertThat(market.deals().stream().skip(1))
        .hasSizeGreaterThan(100)
        .noneMatch(deal -> deal.hubs().contains(0));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.8, 0.99, 1, 2})
  void zipfDrawsEachRankAsOftenAsItShould(double exponent) {
    int[] drawn = new int[5];
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 200_000; i++) {
      drawn[new Zipf(exponent).draw(random, drawn.length)]++;
    }

    double sum = IntStream.rangeClosed(1, 5).mapToDouble(rank -> Math.pow(rank, -exponent)).sum();
    for (int rank = 1; rank <= 5; rank++) {
      assertThat((double) drawn[rank - 1])
          .isCloseTo(200_000 * Math.pow(rank, -exponent) / sum, withinPercentage(4));
    }
  }

  @Test
  void theSeedFixesTheBook() {
    assertThat(market("seed = 5").deals())
        .isEqualTo(market("seed = 5").deals())
        .isNotEqualTo(market("seed = 6").deals());
  }

  @Test
  void theBusiestOfTwoHundredHubsCarriesAboutAQuarter() {
    Market market = market("network = { hubs = 200, traders = 30000 }\nbook.contracts = 30000");

    assertThat(market.funding().contractsOf(0)).isCloseTo(8000, withinPercentage(10));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "hubs = 200, traders = 3000",
        "hubs = 8, traders = 2, hubs_per_path = [1, 6], hub_skew = 5, trader_skew = 5",
        "hubs = 500, traders = 9, hubs_per_path = [1, 2]"
      })
  void everyPathIsAsAskedAndFunded(String network) {
    Market market =
        market(
            """
            network = { %s }
            book = { contracts = 500, through_hub = { hub = 7, contracts = 123 } }
            phase = [{ seconds = 2, opens_per_s = 100, opens_through_hub = 5 }]
            """
                .formatted(network));

    assertThat(market.book()).filteredOn(deal -> deal.hubs().contains(7)).hasSize(123);
    assertThat(market.deals().subList(500, market.deals().size()))
        .hasSizeBetween(150, 250)
        .allMatch(deal -> deal.hubs().contains(5));
    Map<Set<Integer>, Long> room = new HashMap<>();
    market
        .funding()
        .channels()
        .forEach(
            channel ->
                room.put(Set.of(channel.first(), channel.second()), channel.deposits().first()));
    for (Deal deal : market.deals()) {
      assertThat(deal.hubs()).doesNotHaveDuplicates();
      assertThat(market.scenario().network().hubsPerPath()).contains(deal.hubs().size());
      assertThat(deal.first() + deal.second()).isOdd();
      List<Integer> path = new ArrayList<>(deal.hubs());
      path.addFirst(deal.first());
      path.addLast(deal.second());
      for (int hop = 1; hop < path.size(); hop++) {
        assertThat(room.merge(Set.of(path.get(hop - 1), path.get(hop)), -deal.total(), Long::sum))
            .isPositive();
      }
    }
  }
}
