package org.keelrow.rules;

import java.time.LocalDate;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.rules.Curves;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.Fixings.Posting;

/**
 * The index values that a curve expects on a forward's pricing dates. A month's price is for all
 * its weekdays, also those that were posted by the curve's date. The others share what is left of
 * it. So the month is worth exactly that price, until later values take their place one by one.
 *
 * @param byDate in cents a whole lot
 * @param date that of the oldest curve that they come from
 */
record CurveValues(Map<Integer, Long> byDate, OptionalInt date) {
  static final CurveValues NONE = new CurveValues(Map.of(), OptionalInt.empty());

  /** A price lapses once its index has been posted so many times without it, or about a month. */
  private static final int LAPSES_AFTER = 20;

  /**
   * @param choice which of a date's postings to go by
   */
  static CurveValues of(
      ForwardTerms terms,
      Fixings fixings,
      Curves.@Nullable Seal curve,
      Function<List<Posting>, @Nullable Posting> choice) {
    if (curve == null) {
      return NONE;
    }
    Curves curves = new Curves(fixings, terms.publisher());
    Function<Integer, List<Posting>> postings =
        date -> fixings.postings(terms.publisher(), terms.index(), terms.unit().word(), date);
    Map<Integer, Long> values = new HashMap<>();
    int oldest = Integer.MAX_VALUE;
    YearMonth last = YearMonth.from(LocalDate.ofEpochDay(terms.dates().all().getLast()));
    for (YearMonth month = terms.dates().month(); !month.isAfter(last); ) {
      Curves.Price price = curves.price(curve, terms.index(), terms.unit().word(), month);
      if (price != null && !hasLapsed(price, terms, fixings, postings)) {
        spread(price, month, postings.andThen(choice), values);
        oldest = Math.min(oldest, price.date());
      }
      month = month.plusMonths(1);
    }
    return values.isEmpty() ? NONE : new CurveValues(values, OptionalInt.of(oldest));
  }

  /** It counts postings and not days, so that one value with a wrong date ends no curve. */
  private static boolean hasLapsed(
      Curves.Price price,
      ForwardTerms terms,
      Fixings fixings,
      Function<Integer, List<Posting>> postings) {
    return StreamSupport.stream(
            fixings.dates(terms.publisher(), terms.index()).spliterator(), false)
        .takeWhile(date -> date > price.date())
        .flatMap(date -> postings.apply(date).stream().limit(1))
        .filter(posting -> posting.value().isPresent())
        .map(Posting::height)
        .distinct()
        .skip(LAPSES_AFTER - 1)
        .findAny()
        .isPresent();
  }

  private static void spread(
      Curves.Price price,
      YearMonth month,
      Function<Integer, @Nullable Posting> posted,
      Map<Integer, Long> values) {
    for (int day = 0; day < month.lengthOfMonth(); day++) {
      values.put(Curves.dateOf(month) + day, price.value());
    }
    List<Integer> open = new ArrayList<>();
    long rest = 0;
    for (int date : PricingDates.weekdaysOf(month).all()) {
      Posting posting = posted.apply(date);
      if (posting == null || (posting.value().isPresent() && date > price.date())) {
        open.add(date);
        rest += price.value();
      } else {
        rest += price.value() - posting.value().orElse(price.value());
      }
    }
    for (int n = 0; n < open.size(); n++) {
      long share = Math.max(0, rest / (open.size() - n));
      values.put(open.get(n), share);
      rest -= share;
    }
  }
}
