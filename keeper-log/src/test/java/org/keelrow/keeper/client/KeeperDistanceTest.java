package org.keelrow.keeper.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class KeeperDistanceTest {
  private final KeeperDistance distance = new KeeperDistance();

  @Test
  void slowSavesMeanDistanceOnlyOnceNoneHasBeenQuickForAMinute() {
    assertThat(isFarAfter(0, 200)).isTrue();
    assertThat(isFarAfter(1, 2)).isFalse();
    assertThat(isFarAfter(60, 200)).isFalse();
    assertThat(isFarAfter(62, 200)).isTrue();
  }

  private boolean isFarAfter(int sentAtSeconds, int tookMillis) {
    Duration sent = Duration.ofSeconds(sentAtSeconds);
    distance.onSaved(sent.toNanos(), sent.plusMillis(tookMillis).toNanos());
    return distance.isFar();
  }
}
