package org.keelrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TickerTest {
  private static final long MS = 1_000_000;

  private final Ticker ticker = new Ticker(2000, 0);

  @Test
  void theTimeThatReplicationTakesDoesNotAddUp() {
    ticker.blockMade(2030 * MS);
    ticker.blockMade(4030 * MS);
    assertThat(ticker.untilDue(4030 * MS)).hasMillis(1970);
  }

  @Test
  void afterAnOutageTheNextBlockTakesItsFullTime() {
    ticker.blockMade(60_000 * MS);
    assertThat(ticker.untilDue(60_000 * MS)).hasMillis(2000);
  }
}
