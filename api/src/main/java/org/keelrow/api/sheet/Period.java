package org.keelrow.api.sheet;

import java.time.YearMonth;
import java.util.ArrayList;
import java.util.List;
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
  private static final Pattern SEVERAL_QUARTERS = Pattern.compile("(?i)Q(123|234|341|412)");
  private static final Pattern CALENDAR = Pattern.compile("(?i)Cal" + GAP + YEAR);

  /** Two parts, one of them a year. A number alone could be anything. */
  private static final String PLAIN =
      "(\\p{L}{3,10}\\.?|Q\\d|\\dQ)"
          + GAP
          + "(\\d\\d){1,2}|\\d{4}"
          + GAP
          + "(Q\\d|\\p{L}{3,10})|(?<!\\S)(20\\d\\d[-/]\\d\\d?|\\d\\d?[-/]20\\d\\d)(?!\\S)";

  /** A whole date has three parts, of which any two could pass for a month. */
  static final String DAY =
      "\\d\\d?(st|nd|rd|th|\\.)?(?<gap>[-/. ]?)\\p{L}{3,10}\\.?\\k<gap>(\\d\\d){1,2}"
          + "|\\p{L}{3,10}\\.?(?<after>[-/. ])\\d\\d?(,|\\k<after>)\\h?((\\d\\d){1,2}|\\d\\d?:\\d\\d)"
          + "|\\d{4}(?<both>[-/. ])\\p{L}{3,10}\\k<both>\\d\\d?";

  private static final Pattern WORD = Pattern.compile("[\\p{L}\\d]+");
  private static final String WORD_END = "(?![\\p{L}\\d])";
  private static final Pattern AT_PERIOD = Pattern.compile("(?i)(" + PLAIN + ")" + WORD_END);
  private static final Pattern AT_DAY = Pattern.compile("(?i)(" + DAY + ")" + WORD_END);
  private static final Pattern HAS_A_YEAR = Pattern.compile("\\d\\d");

  /** The periods that a cell plainly names, whatever its heading and its other words. */
  static List<Period> plainlyIn(String cell) {
    List<Period> named = new ArrayList<>();
    if (!HAS_A_YEAR.matcher(cell).find()) {
      return named;
    }
    Matcher word = WORD.matcher(cell);
    Matcher day = AT_DAY.matcher(cell);
    Matcher period = AT_PERIOD.matcher(cell).useTransparentBounds(true);
    for (int next = 0; word.find(next); ) {
      next = word.end();
      if (day.region(word.start(), cell.length()).lookingAt() && MonthNames.occurIn(day.group())) {
        next = day.end();
      } else if (period.region(word.start(), cell.length()).lookingAt()) {
        try {
          named.add(read(period.group()));
          next = period.end();
        } catch (SheetException somethingElse) {
          // Its second word may still begin a period.
        }
      }
    }
    return named;
  }

  /** Whether the cell is a period and nothing more. */
  static boolean isPlainlyOne(String cell) {
    return AT_PERIOD.matcher(cell).matches();
  }

  /** A file's cell is read by {@link Row#period}, which knows the order of its dates. */
  public static Period read(String text) {
    if (SEVERAL_QUARTERS.matcher(text.strip()).matches()) {
      throw new SheetException(
          "may be three quarters; give each its own row, or write one quarter as Q2-34");
    }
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

  /** A cell may name a period by its first and last months. */
  boolean isPlainlyNot(String cell) {
    List<YearMonth> named =
        plainlyIn(cell).stream().flatMap(period -> period.all().stream()).sorted().toList();
    return !named.isEmpty()
        && !(named.getFirst().equals(first) && named.getLast().equals(all().getLast()));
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
