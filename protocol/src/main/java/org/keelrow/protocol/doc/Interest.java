package org.keelrow.protocol.doc;

import java.math.BigInteger;
import java.util.List;

/** Interest is cumulative in millionths of a cent, and rounded down once for each hub. */
public final class Interest {
  public static final long FINE_PER_CENT = 1_000_000;

  /** 1,000% a year. */
  public static final long MAX_RATE_PPM = 10_000_000;

  /** Where accrual stops, far beyond any real loan, so that sums cannot overflow. */
  public static final long MAX_FINE = 1L << 61;

  private static final long YEAR_MS = 365L * 24 * 3600 * 1000;
  private static final BigInteger MOST_FINE = BigInteger.valueOf(MAX_FINE);

  private Interest() {}

  /** Millionths of a cent earned by lending {@code cents} for a number of blocks. */
  public static long fine(long cents, long ratePpm, long blocks, long blockMs) {
    long perBlock = cents * (ratePpm * blockMs);
    if (perBlock >= 0 && Math.multiplyHigh(cents, ratePpm * blockMs) == 0 && blocks >>> 28 == 0) {
      // The same result with no allocation. The remainder is under 2^35, so nothing overflows.
      return perBlock / YEAR_MS * blocks + perBlock % YEAR_MS * blocks / YEAR_MS;
    }
    return BigInteger.valueOf(cents)
        .multiply(BigInteger.valueOf(ratePpm * blockMs))
        .multiply(BigInteger.valueOf(blocks))
        .divide(BigInteger.valueOf(YEAR_MS))
        .min(MOST_FINE)
        .longValue();
  }

  /** The same in whole cents, for an estimate. */
  public static long cents(long cents, long ratePpm, long blocks, long blockMs) {
    return fine(cents, ratePpm, blocks, blockMs) / FINE_PER_CENT;
  }

  /** Sums, for one hop, the cents owed to the hubs on its right. Hub i is right of hop i. */
  public static long onHop(List<Long> byHub, int hop) {
    long sum = 0;
    for (int hub = hop; hub < byHub.size(); hub++) {
      sum += byHub.get(hub);
    }
    return sum;
  }
}
