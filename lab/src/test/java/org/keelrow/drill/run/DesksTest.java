package org.keelrow.drill.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelrow.drill.market.Deal;
import org.keelrow.drill.market.Market;
import org.keelrow.drill.market.Zipf;
import org.keelrow.drill.scenario.ScenarioFile;

class DesksTest {
  private static final int DRIVERS = 10;
  private static final int CONTRACTS = 2000;
  private static final int UPDATES = 200_000;

  @Test
  void severalDriversTogetherAreAsUnevenAsOne() {
    String scenario = "[book]\ncontracts = " + CONTRACTS + "\n[[phase]]\nseconds = 1";
    List<Deal> book = new Market(ScenarioFile.parse(scenario, "desks", 1)).book();
    Zipf skew = new Zipf(0.99);
    SplittableRandom random = new SplittableRandom(1);
    int[] updates = new int[CONTRACTS];
    for (int driver = 0; driver < DRIVERS; driver++) {
      Desks desks = new Desks(List.of(), book, new Share(driver, DRIVERS));
      for (long left = Math.round(UPDATES * desks.part(skew)); left > 0; left--) {
        updates[DRIVERS * desks.draw(skew, random, CONTRACTS / DRIVERS) + driver]++;
      }
    }

    double sum = IntStream.rangeClosed(1, CONTRACTS).mapToDouble(n -> Math.pow(n, -0.99)).sum();
    for (int rank : List.of(0, 1, 5, 12)) {
      assertThat((double) updates[rank])
          .isCloseTo(UPDATES * Math.pow(rank + 1, -0.99) / sum, withinPercentage(10));
    }
  }
}
