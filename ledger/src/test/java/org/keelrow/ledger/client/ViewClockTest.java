package org.keelrow.ledger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ViewClockTest {
  private long nanos = 5;
  private long epochMs = 1_800_000_000_000L;
  private final ViewClock clock = new ViewClock(() -> nanos, () -> epochMs);

  @Test
  void itRunsThroughASuspensionAndNeverGoesBack() {
    long start = clock.read();
    nanos += Duration.ofSeconds(1).toNanos();
    epochMs += 1000;
    assertThat(Duration.ofNanos(clock.read() - start)).hasSeconds(1);

    epochMs += 600_000;
    assertThat(Duration.ofNanos(clock.read() - start)).hasSeconds(601);

    epochMs -= 7_200_000;
    assertThat(Duration.ofNanos(clock.read() - start)).hasSeconds(601);

    epochMs += 60_000;
    assertThat(Duration.ofNanos(clock.read() - start)).hasSeconds(661);
  }
}
