package org.keelrow.api;

import java.time.Duration;
import java.time.Instant;
import java.time.YearMonth;
import java.time.ZoneOffset;

/** When a forward matures unless its ends say otherwise. */
public final class Maturity {
  /** The time that a publisher has, after the month, to post and revise its last values. */
  private static final Duration GRACE = Duration.ofDays(3);

  private Maturity() {}

  public static Instant usualFor(YearMonth month) {
    return month.plusMonths(1).atDay(1).atStartOfDay(ZoneOffset.UTC).toInstant().plus(GRACE);
  }
}
