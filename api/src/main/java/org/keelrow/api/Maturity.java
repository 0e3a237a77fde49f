package org.keelrow.api;

import java.time.Duration;
import java.time.Instant;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.List;
import org.keelrow.api.sheet.Period;

/** When a forward matures unless its ends say otherwise. */
public final class Maturity {
  /** The time that a publisher has, after the month, to post and revise its last values. */
  private static final Duration GRACE = Duration.ofDays(3);

  private Maturity() {}

  public static Instant usualFor(YearMonth month) {
    return endOf(month).plus(GRACE);
  }

  public static Instant endOf(YearMonth month) {
    return month.plusMonths(1).atDay(1).atStartOfDay(ZoneOffset.UTC).toInstant();
  }

  /** The usual cut-offs of a period's later months, given its first month's. */
  public static List<Long> laterCutOffs(Period period, long first, long blockMs) {
    return period.all().stream()
        .skip(1)
        .map(month -> Duration.between(usualFor(period.first()), usualFor(month)))
        .map(later -> first + Math.ceilDiv(later.toMillis(), blockMs))
        .toList();
  }
}
