package org.keelrow.drill.audit;

import java.math.BigInteger;
import java.time.Duration;
import java.util.List;

/** The sums of the protocol and the forward, written again from their descriptions. */
final class Arithmetic {
  static final long MILLION = 1_000_000;
  private static final BigInteger MS_A_YEAR = BigInteger.valueOf(Duration.ofDays(365).toMillis());

  private Arithmetic() {}

  /** Simple interest in millionths of a cent, rounded down. */
  static long microCents(long cents, long ratePpm, long millis) {
    return BigInteger.valueOf(cents)
        .multiply(BigInteger.valueOf(ratePpm))
        .multiply(BigInteger.valueOf(millis))
        .divide(MS_A_YEAR)
        .longValueExact();
  }

  /** The mean to the nearest cent, a half going up. */
  static long mean(List<Long> values) {
    long sum = values.stream().mapToLong(Long::longValue).sum();
    long down = Math.floorDiv(sum, values.size());
    return 2 * (sum - down * values.size()) >= values.size() ? down + 1 : down;
  }
}
