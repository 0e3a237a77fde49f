package org.keelrow.deploy;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeadStartTest {
  private final HeadStart headStart = new HeadStart();

  @Test
  void itEndsForGoodOnceTheNodeWaits() {
    assertThat(headStart.isOver(ofMillis(250), ofMillis(0))).isFalse();
    assertThat(headStart.isOver(ofMillis(500), ofMillis(240))).isFalse();
    assertThat(headStart.isOver(ofMillis(1000), ofMillis(260))).isTrue();
    assertThat(headStart.isOver(ofMillis(1500), ofMillis(760))).isTrue();
  }

  @Test
  void aNodeThatStaysBusyDoesNotKeepTheKeeperDown() {
    for (long ms = 0; ms < HeadStart.LONGEST.toMillis(); ms += 250) {
      assertThat(headStart.isOver(ofMillis(ms), ofMillis(ms))).isFalse();
    }
    assertThat(headStart.isOver(HeadStart.LONGEST, HeadStart.LONGEST)).isTrue();
  }
}
