package org.keelrow.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.PartySummary;

class HubCommandsTest {
  @Test
  void theEndOfADrainSaysHowManyLeasesStillLeave() {
    PartySummary.Builder hub = PartySummary.newBuilder().setLeases(5);
    assertThat(HubCommands.stopped(hub.build())).doesNotContain("leave");
    hub.getPolicyBuilder().setDraining(true);
    assertThat(HubCommands.stopped(hub.build()))
        .contains("5 leases will still leave", "renews no lease");
  }
}
