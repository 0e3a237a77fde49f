package org.keelrow.api.sheet;

import static org.keelrow.api.sheet.Wording.like;

import com.google.common.base.CharMatcher;
import java.text.Normalizer;
import java.time.LocalDate;
import java.time.Month;
import java.time.YearMonth;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How a cell stands to its row's {@link Meaning}. A form that is missing here is {@link #UNKNOWN},
 * and so is never passed over.
 */
enum Fit {
  AGREES,
  DIFFERS,
  UNKNOWN;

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
    } else if (isName(cell, meaning.index()) || isName(cell, meaning.counterparty())) {
      return AGREES;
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
    if (day != null && dates.contains(day)) {
      return AGREES;
    } else if (period == null) {
      return UNKNOWN;
    }
    YearMonth last = period.all().getLast();
    // A day before a curve's is more likely that of an old file, unless its heading says otherwise.
    Predicate<LocalDate> bounds =
        date ->
            (date.equals(period.first().atDay(1))
                    || (YearMonth.from(date).equals(last)
                        && date.getDayOfMonth() >= LATE_IN_A_MONTH))
                && (day == null || date.isAfter(day) || OF_BOUNDS.test(heading));
    if (dates.stream().anyMatch(bounds)) {
      return AGREES;
    }
    LocalDate nextEnd = last.plusMonths(1).atDay(LATE_IN_A_MONTH);
    return day != null || dates.stream().noneMatch(nextEnd::isAfter) ? DIFFERS : UNKNOWN;
  }
}
