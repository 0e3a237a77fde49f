package org.keelrow.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class BeatTest {
  private static long millisAfter(Beat beat, int saves, int eachMs) {
    for (int i = 0; i < saves; i++) {
      beat.onSaved(Duration.ofMillis(eachMs).toNanos());
    }
    return Math.round(beat.nanos() / 1e6);
  }

  @Test
  void followsSlowSavesUpToALimitAndComesBack() {
    Beat beat = Beat.forCores(1);

    assertThat(millisAfter(beat, 500, 2)).isEqualTo(7);
    assertThat(millisAfter(beat, 500, 6)).isEqualTo(12);
    assertThat(millisAfter(beat, 500, 80)).isEqualTo(16);
    assertThat(millisAfter(beat, 500, 2)).isEqualTo(7);
  }

  @Test
  void oneStallDoesNotSlowIt() {
    assertThat(millisAfter(Beat.forCores(1), 1, 30_000)).isEqualTo(7);
  }

  @Test
  void severalCoresNeverWait() {
    assertThat(millisAfter(Beat.forCores(2), 500, 80)).isZero();
  }
}
