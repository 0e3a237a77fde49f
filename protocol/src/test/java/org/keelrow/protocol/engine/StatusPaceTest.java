package org.keelrow.protocol.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Params;

class StatusPaceTest {
  private static final long MS = 1_000_000;

  private final StatusPace pace = new StatusPace(Duration.ofMillis(Params.DEFAULT.spreadMs()));

  @Test
  void aLargeBlockIsSpreadOverThreeQuartersOfTheBlockTime() {
    pace.onBlock(15_000, 0);
    assertThat(pace.isAhead(0)).isFalse();
    pace.onTaken(5_000);
    assertThat(pace.isAhead(499 * MS)).isTrue();
    assertThat(pace.isAhead(500 * MS)).isFalse();
    pace.onTaken(9_999);
    assertThat(pace.isAhead(1_499 * MS)).isTrue();
    assertThat(pace.isAhead(1_500 * MS)).isFalse();
  }

  @Test
  void aFewStatusesWaitOnlyAFewMilliseconds() {
    pace.onBlock(5, 0);
    pace.onTaken(4);
    assertThat(pace.isAhead(4 * MS)).isFalse();
  }

  @Test
  void otherWorkIsNotHeldBackOnceAllAreTaken() {
    pace.onBlock(15_000, 0);
    pace.onTaken(15_000);
    assertThat(pace.isAhead(MS)).isFalse();
  }
}
