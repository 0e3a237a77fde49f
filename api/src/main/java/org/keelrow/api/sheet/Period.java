package org.keelrow.api.sheet;

import java.time.YearMonth;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** A month, or a quarter or calendar year, which trades as a strip of its months. */
public record Period(YearMonth first, int months) {
  private static final String YEAR = "(?<year>\\d{4}|\\d{2})";
  private static final String GAP = "[\\h'’/-]*";
  private static final List<Pattern> QUARTERS =
      List.of(
          Pattern.compile("(?i)Q(?<quarter>[1-4])" + GAP + YEAR),
          Pattern.compile("(?i)(?<quarter>[1-4])Q" + GAP + YEAR),
          Pattern.compile("(?i)(?<year>\\d{4})" + GAP + "Q(?<quarter>[1-4])"));
  private static final Pattern CALENDAR = Pattern.compile("(?i)Cal" + GAP + YEAR);

  /** Two parts, one of them a year. A whole date has three, and a number could be anything. */
  private static final Pattern PLAIN =
      Pattern.compile(
          "(?i)(\\p{L}{3,10}\\.?|Q\\d|\\dQ)"
              + GAP
              + "(\\d\\d){1,2}|\\d{4}"
              + GAP
              + "(Q\\d|\\p{L}{3,10})|20\\d\\d[-/]\\d\\d?|\\d\\d?[-/]20\\d\\d");

  /** The period that a cell plainly is, whatever its heading. */
  public static Optional<Period> plainlyIn(String cell) {
    try {
      return PLAIN.matcher(cell).matches() ? Optional.of(read(cell)) : Optional.empty();
    } catch (SheetException somethingElse) {
      return Optional.empty();
    }
  }

  public static Period read(String text) {
    for (Pattern form : QUARTERS) {
      Matcher quarter = form.matcher(text.strip());
      if (quarter.matches()) {
        return from(quarter, 3 * Integer.parseInt(quarter.group("quarter")) - 2, 3);
      }
    }
    Matcher year = CALENDAR.matcher(text.strip());
    return year.matches() ? from(year, 1, 12) : new Period(Dates.month(text), 1);
  }

  public static Period of(YearMonth month) {
    return new Period(month, 1);
  }

  public boolean isPlainlyNot(String cell) {
    return plainlyIn(cell).filter(named -> !equals(named)).isPresent();
  }

  public List<YearMonth> all() {
    return IntStream.range(0, months).mapToObj(first::plusMonths).toList();
  }

  /** Such as {@code 2030-03}, {@code 2030-Q1} or {@code Cal-2030}. */
  @Override
  public String toString() {
    return switch (months) {
      case 1 -> first.toString();
      case 3 -> first.getYear() + "-Q" + (first.getMonthValue() + 2) / 3;
      default -> "Cal-" + first.getYear();
    };
  }

  private static Period from(Matcher text, int month, int months) {
    int year = Integer.parseInt(text.group("year"));
    return new Period(YearMonth.of(year < 100 ? 2000 + year : year, month), months);
  }
}
