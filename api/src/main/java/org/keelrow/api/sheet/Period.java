package org.keelrow.api.sheet;

import java.time.YearMonth;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** A month, or a quarter or calendar year, which trades as a strip of one forward a month. */
public record Period(YearMonth first, int months) {
  /** The lengths that a period can have. */
  public static final List<Integer> LENGTHS = List.of(1, 3, 12);

  private static final String YEAR = "(?<year>\\d{4}|\\d{2})";
  private static final String GAP = "[\\h'’/-]*";
  private static final List<Pattern> QUARTERS =
      List.of(
          Pattern.compile("(?i)Q(?<quarter>[1-4])" + GAP + YEAR),
          Pattern.compile("(?i)(?<quarter>[1-4])Q" + GAP + YEAR),
          Pattern.compile("(?i)(?<year>\\d{4})" + GAP + "Q(?<quarter>[1-4])"));
  private static final Pattern CALENDAR = Pattern.compile("(?i)Cal" + GAP + YEAR);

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

  /** One month's part of an amount for the whole period. The first months take the odd cents. */
  public long share(long cents, int month) {
    return cents / months + (month < cents % months ? 1 : 0);
  }

  /** For each month, the reference of its forward. */
  public static List<String> references(String reference, int months) {
    return IntStream.rangeClosed(1, months)
        .mapToObj(
            n ->
                months == 1 || reference.isEmpty()
                    ? reference
                    : reference + "#" + n + "of" + months)
        .toList();
  }

  private static Period from(Matcher text, int month, int months) {
    int year = Integer.parseInt(text.group("year"));
    return new Period(YearMonth.of(year < 100 ? 2000 + year : year, month), months);
  }
}
