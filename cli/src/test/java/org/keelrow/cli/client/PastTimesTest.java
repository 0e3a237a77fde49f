package org.keelrow.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.cli.text.Times;

/** The ledger may have stood still, so no past time can be counted back from the present. */
class PastTimesTest {
  @Test
  void anEventHasItsBlocksOwnTime() {
    var event = PartyEvent.newBuilder().setHeight(7).setTime("2030-01-10T23:53:41Z");
    assertThat(MoneyCommands.timeOf(event.build())).isEqualTo("2030-01-10 23:53:41");
    assertThat(MoneyCommands.timeOf(event.clearTime().build())).isEqualTo("block 7");
  }

  @Test
  void anyOtherPastHeightGetsOnlyABound() {
    Times times = new Times(Instant.parse("2030-01-10T00:00:00Z"), 12, 86_400_000);
    assertThat(times.when(7)).isEqualTo("at least 5 days ago (block 7)");
    assertThat(times.when(0)).isEqualTo("not known");
  }
}
