package org.keelrow.ledger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class FreshnessTest {
  private static final Duration PATIENCE = Duration.ofNanos(100);

  @Test
  void aReplicaThatConfirmsBlocksButDoesNotSendThemIsFoundOut() {
    var freshness = new Freshness(Duration.ofNanos(10), 0);
    for (long now = 0; now <= 200; now += 10) {
      assertThat(freshness.takeTurn(now)).isTrue();
      freshness.answered(5);
    }

    assertThat(freshness.isOverdue(200, PATIENCE)).isFalse();
    assertThat(freshness.isOwedBlocks(200, PATIENCE)).isTrue();
    assertThat(freshness.delivered(5)).hasValue(200);
    assertThat(freshness.isOwedBlocks(1000, PATIENCE)).isFalse();
  }
}
