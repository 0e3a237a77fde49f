package org.keelrow.rules;

import java.time.LocalDate;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.rules.Refusal;

/**
 * The dates whose index values are averaged, in days since 1970.
 *
 * @param mask bit i stands for the date {@code first + i}; bit 0 is always set
 */
public record PricingDates(int first, long mask) implements Writable {
  /** The most days from the first date to the last, both included. */
  public static final int MAX_SPAN = 62;

  /** 31 December 9999. */
  private static final int LAST_DATE = 2_932_896;

  /** The mask of six weeks from a Monday. */
  private static final long WEEKDAYS = 0b0011111_0011111_0011111_0011111_0011111_0011111L;

  public PricingDates {
    Refusal.INVALID.unless(first >= 0 && first <= LAST_DATE, "a pricing date is out of range");
    Refusal.INVALID.unless(
        (mask & 1) == 1 && mask >>> MAX_SPAN == 0, "not a mask of pricing dates");
  }

  public static PricingDates of(Collection<Integer> dates) {
    Refusal.INVALID.unless(!dates.isEmpty(), "a forward needs a pricing date");
    int first = Collections.min(dates);
    long mask = 0;
    for (int date : dates) {
      Refusal.INVALID.unless((long) date - first < MAX_SPAN, "pricing dates span at most 62 days");
      mask |= 1L << (date - first);
    }
    return new PricingDates(first, mask);
  }

  /** Every Monday to Friday of a month. */
  public static PricingDates weekdaysOf(YearMonth month) {
    LocalDate start = month.atDay(1);
    long mask =
        (WEEKDAYS >>> (start.getDayOfWeek().getValue() - 1)) & ((1L << month.lengthOfMonth()) - 1);
    int weekend = Long.numberOfTrailingZeros(mask);
    return new PricingDates(
        Math.clamp(start.toEpochDay() + weekend, -1, Integer.MAX_VALUE), mask >>> weekend);
  }

  public static PricingDates read(In in) {
    return new PricingDates(in.id(), in.count());
  }

  /** The month of the first date. */
  public YearMonth month() {
    return YearMonth.from(LocalDate.ofEpochDay(first));
  }

  /** The dates in order. */
  public List<Integer> all() {
    List<Integer> dates = new ArrayList<>();
    for (long rest = mask; rest != 0; rest &= rest - 1) {
      dates.add(first + Long.numberOfTrailingZeros(rest));
    }
    return dates;
  }

  @Override
  public void write(Out out) {
    out.count(first).count(mask);
  }
}
