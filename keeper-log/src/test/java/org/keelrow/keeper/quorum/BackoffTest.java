package org.keelrow.keeper.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class BackoffTest {
  @Test
  void theWaitDoublesFromTheThirdTakeoverAndIsForgottenInTenMinutes() {
    Backoff backoff = new Backoff();
    for (int seconds : List.of(3, 3, 6, 12, 24, 48, 80, 80)) {
      backoff.onTakeover(0);
      assertThat(backoff.waitMillis(599_999)).isEqualTo(1000L * seconds);
    }
    assertThat(backoff.waitMillis(600_000)).isEqualTo(3000);
  }
}
