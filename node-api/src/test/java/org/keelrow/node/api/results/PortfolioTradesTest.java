package org.keelrow.node.api.results;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.keelrow.node.api.results.PortfolioTrades.Net;

class PortfolioTradesTest {
  @Test
  void aSaleNetsPurchasesAtTheirAverageCostAndTheRestOfItStaysOpen() {
    Net bought = Net.NONE.plus(10, 100).plus(30, 200);

    assertThat(bought.plus(-20, 180)).isEqualTo(new Net(20, 3500, 100));
    assertThat(bought.plus(-50, 180)).isEqualTo(new Net(-10, -1800, 200));
  }

  @Test
  void noCentIsLostToRounding() {
    Random random = new Random(1);
    Net net = Net.NONE;
    long cash = 0;
    for (int n = 0; n < 10_000; n++) {
      long lots = n % 100 == 99 ? -net.lots() : random.nextLong(-9000, 9001);
      long price = random.nextLong(1L << 32);
      net = net.plus(lots, price);
      cash -= lots * price;

      assertThat(net.realised() - net.cost()).isEqualTo(cash);
      assertThat(Long.signum(net.cost())).isEqualTo(Long.signum(net.lots()));
    }
  }
}
