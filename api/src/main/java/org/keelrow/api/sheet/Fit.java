package org.keelrow.api.sheet;

import static org.keelrow.api.sheet.Wording.like;

import com.google.common.base.CharMatcher;
import java.text.Normalizer;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.Month;
import java.time.YearMonth;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How a cell stands to its row's {@link Meaning}. A form that is missing here is {@link #UNKNOWN},
 * and so is never passed over.
 */
enum Fit {
  AGREES,
  DIFFERS,
  UNKNOWN;

  /** A month's first trading day is no later than this, even after Easter. */
  private static final int EARLY_IN_A_MONTH = 5;

  /** A month's last trading day is no earlier than this, even in December. */
  private static final int LATE_IN_A_MONTH = 20;

  private static final Map<Integer, Predicate<String>> LENGTHS =
      Map.of(
          1, like("m|1 ?m|(1 )?month(s|ly)?"),
          3, like("q|3 ?m|3 months?|quarter(s|ly)?|qtr|quartal|kvartal|trimestre"),
          12, like("1 ?y|12 ?m|12 months?|cal|calendar( years?)?|year(s|ly)?|annual|jahr"));

  private static final Pattern BARE_QUARTER = Pattern.compile("q([1-4])|([1-4])q");
  private static final Pattern BARE_MONTHS = Pattern.compile("(\\p{L}+)(?: (?:to )?(\\p{L}+))?");
  private static final Pattern DAYS = Pattern.compile("(\\d{1,3}) ?(d|days?)");
  private static final Predicate<String> COUNT = like("\\d{1,3}");
  private static final Predicate<String> OF_DAYS = like(".*days");
  private static final Predicate<String> OF_MONTHS = like(".*(months|tenor|length|duration)");
  private static final Predicate<String> OF_BOUNDS =
      like(".*(start|begin|from|first|end|until|last(?!up|mod)|expir|maturity).*");
  private static final Predicate<String> OF_STARTS = like(".*(start|begin|from|first).*");
  private static final Predicate<String> OF_ENDS =
      like(
          "(.*(period|contract|delivery|pricing|averaging|settlement|date))?(end|until|to|through)(date|day)?");
  private static final Predicate<String> OF_EXPIRIES = like(".*(lasttrad|expir|maturity).*|ltd");
  private static final Predicate<String> OF_OTHER_SIDES =
      like(
          "(counterparty|cpty|cp|client|customer|(other)?party)(name|id|code)?|(traded|dealt)?with");
  private static final Predicate<String> OF_SIDES = like("(buyer|seller)(name|id|code)?");

  static Fit of(boolean agrees) {
    return agrees ? AGREES : DIFFERS;
  }

  /**
   * @param heading as {@link Wording#heading} gives it
   * @param dates those that the cell could be
   */
  static Fit of(Row row, String heading, String cell, List<LocalDate> dates, Meaning meaning) {
    if (!dates.isEmpty()) {
      return ofDate(heading, dates, meaning);
    }
    String words = Wording.words(cell);
    Fit named = ofPeriods(cell, meaning);
    if (named != UNKNOWN) {
      return named;
    } else if (isName(cell, meaning.index())) {
      return AGREES;
    } else if (isName(cell, meaning.counterparty())) {
      return ofCounterparty(heading, meaning.position());
    }
    Fit size = meaning.position() == null ? UNKNOWN : meaning.position().fit(row, heading, cell);
    Fit length = meaning.period() == null ? UNKNOWN : ofLength(heading, words, meaning.period());
    if (size == AGREES || length == AGREES) {
      return AGREES;
    } else if (size == DIFFERS || length == DIFFERS) {
      return DIFFERS;
    }
    return Units.priceIn(cell)
        .filter(_ -> meaning.unit() != null)
        .map(unit -> of(unit == meaning.unit()))
        .orElse(UNKNOWN);
  }

  private static Fit ofCounterparty(String heading, @Nullable Position position) {
    if (position != null && OF_SIDES.test(heading)) {
      return of(heading.startsWith("seller") == position.buying());
    }
    return OF_OTHER_SIDES.test(heading) ? AGREES : UNKNOWN;
  }

  static boolean isName(String cell, String name) {
    return !name.isEmpty() && bare(cell).equalsIgnoreCase(bare(name));
  }

  private static String bare(String name) {
    return CharMatcher.whitespace().removeFrom(Normalizer.normalize(name, Normalizer.Form.NFC));
  }

  /** A fixing's period need only hold its date. */
  static Fit ofPeriod(Period named, Meaning meaning) {
    if (meaning.period() != null) {
      return of(named.equals(meaning.period()));
    }
    return of(meaning.day() != null && named.all().contains(YearMonth.from(meaning.day())));
  }

  static Fit ofMonth(Month named, Meaning meaning) {
    Period period = meaning.period();
    return period != null
        ? of(period.months() == 1 && period.first().getMonth() == named)
        : of(meaning.day() != null && meaning.day().getMonth() == named);
  }

  /** Among other words, the right period proves nothing, but a wrong one does. */
  private static Fit ofPeriods(String cell, Meaning meaning) {
    List<Period> named = Period.plainlyIn(cell);
    if (named.isEmpty()) {
      return UNKNOWN;
    } else if (meaning.period() != null
        ? meaning.period().isPlainlyNot(cell)
        : named.stream().anyMatch(one -> ofPeriod(one, meaning) == DIFFERS)) {
      return DIFFERS;
    }
    return Period.isPlainlyOne(cell) ? AGREES : UNKNOWN;
  }

  /** Some files give a quarter or a year as its first month, with its length beside it. */
  private static Fit ofLength(String heading, String words, Period period) {
    int months = period.months();
    Optional<Integer> length =
        LENGTHS.entrySet().stream()
            .filter(one -> one.getValue().test(words))
            .map(Map.Entry::getKey)
            .findAny();
    if (COUNT.test(words) && OF_MONTHS.test(heading)) {
      length = Optional.of(Integer.parseInt(words));
    }
    if (length.isPresent()) {
      return compared(length.get(), months);
    }
    Matcher days = DAYS.matcher(OF_DAYS.test(heading) && COUNT.test(words) ? words + "d" : words);
    if (days.matches()) {
      return compared(
          Integer.parseInt(days.group(1)),
          period.all().stream().mapToInt(YearMonth::lengthOfMonth).sum());
    }
    Matcher quarter = BARE_QUARTER.matcher(words);
    if (quarter.matches()) {
      int number = Integer.parseInt(words.replace("q", ""));
      return of(months == 3 && period.first().getMonthValue() == 3 * number - 2);
    }
    Matcher span = BARE_MONTHS.matcher(words);
    if (span.matches()) {
      Optional<Month> first = MonthNames.called(span.group(1));
      Optional<Month> last = span.group(2) == null ? first : MonthNames.called(span.group(2));
      if (first.isPresent() && last.isPresent()) {
        return of(
            first.get() == period.first().getMonth()
                && last.get() == period.all().getLast().getMonth());
      }
    }
    return UNKNOWN;
  }

  /** A shorter one may be how often a strip settles, or its trading days. */
  private static Fit compared(int stated, int actual) {
    return stated < actual ? UNKNOWN : of(stated == actual);
  }

  private static Fit ofDate(String heading, List<LocalDate> dates, Meaning meaning) {
    Period period = meaning.period();
    LocalDate day = meaning.day();
    boolean isTheDay = day != null && dates.contains(day);
    if (period == null) {
      return isTheDay ? AGREES : UNKNOWN;
    }
    boolean starts = OF_STARTS.test(heading);
    boolean ends = OF_ENDS.test(heading);
    // A running month's price from the curve's day, or up to it, is for a part of that month.
    if (isTheDay && !((starts || ends) && period.all().contains(YearMonth.from(day)))) {
      return AGREES;
    }
    YearMonth last = period.all().getLast();
    boolean isNear = false;
    boolean isInside = false;
    for (LocalDate date : dates) {
      // A day before a curve's is more likely an old file's, unless its heading says otherwise.
      if (day != null && !date.isAfter(day) && !OF_BOUNDS.test(heading)) {
        continue;
      }
      YearMonth month = YearMonth.from(date);
      boolean early =
          !ends && month.equals(period.first()) && date.getDayOfMonth() <= EARLY_IN_A_MONTH;
      boolean late = !starts && month.equals(last) && date.getDayOfMonth() >= LATE_IN_A_MONTH;
      if ((early && hasNoWeekday(month.atDay(1), date))
          || (late
              && (OF_EXPIRIES.test(heading)
                  || hasNoWeekday(date.plusDays(1), last.plusMonths(1).atDay(1))))) {
        return AGREES;
      }
      isNear |= (early || late) && !isTheDay;
      isInside |= (starts || ends) && period.all().contains(month);
    }
    // Holidays may move a bound that far, and only the user knows them.
    if (isNear) {
      return UNKNOWN;
    }
    LocalDate nextEnd = last.plusMonths(1).atDay(LATE_IN_A_MONTH);
    return isInside || day != null || dates.stream().noneMatch(nextEnd::isAfter)
        ? DIFFERS
        : UNKNOWN;
  }

  private static boolean hasNoWeekday(LocalDate from, LocalDate before) {
    return from.datesUntil(before)
        .allMatch(day -> day.getDayOfWeek().compareTo(DayOfWeek.FRIDAY) > 0);
  }
}
