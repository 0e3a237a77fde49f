package org.keelrow.deploy;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeadStartTest {
  private final HeadStart headStart = new HeadStart();

  @Test
  void itEndsForGoodOnceTheNodeWaits() {
    assertThat(headStart.isOver(ofMillis(250), ofMillis(0), () -> false)).isFalse();
    assertThat(headStart.isOver(ofMillis(500), ofMillis(240), () -> false)).isFalse();
    assertThat(headStart.isOver(ofMillis(1100), ofMillis(260), () -> false)).isTrue();
    assertThat(headStart.isOver(ofMillis(1600), ofMillis(760), () -> false)).isTrue();
  }

  @Test
  void itEndsOnceABusyNodeServes() {
    assertThat(headStart.isOver(ofMillis(500), ofMillis(500), () -> false)).isFalse();
    assertThat(headStart.isOver(ofMillis(1100), ofMillis(1100), () -> true)).isTrue();
  }

  @Test
  void aNodeThatStaysBusyDoesNotKeepTheKeeperDown() {
    for (long ms = 0; ms < HeadStart.LONGEST.toMillis(); ms += 250) {
      assertThat(headStart.isOver(ofMillis(ms), ofMillis(ms), () -> false)).isFalse();
    }
    assertThat(headStart.isOver(HeadStart.LONGEST, HeadStart.LONGEST, () -> false)).isTrue();
  }
}
