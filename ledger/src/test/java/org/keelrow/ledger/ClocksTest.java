package org.keelrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClocksTest {
  private static final long NOW = 1_800_000_000_000L;
  private static final long HOUR = Duration.ofHours(1).toMillis();

  @ParameterizedTest
  @ValueSource(longs = {-365, 40})
  void aMinorityOfWrongClocksDoesNotMoveTheTime(long days) {
    long wrong = NOW + Duration.ofDays(days).toMillis();

    assertThat(middle(wrong, wrong, NOW, NOW)).isBetween(NOW, NOW + HOUR);
    assertThat(middle(NOW, wrong, wrong, NOW, NOW, NOW)).isBetween(NOW, NOW + HOUR);
    assertThat(middle(NOW - 2 * HOUR, wrong, NOW))
        .as("with the third replica down, after an outage")
        .isBetween(NOW, NOW + HOUR);
  }

  private static long middle(long expected, long... readings) {
    var clocks = new Clocks();
    LongStream.of(readings).forEach(clocks::add);
    return clocks.middle(expected);
  }
}
