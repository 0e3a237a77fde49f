package org.keelrow.api.sheet;

import java.text.ParsePosition;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.TemporalQuery;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Dates and months in the forms that spreadsheets save. Every form is tried, and all must agree.
 */
public final class Dates {
  private static final Pattern TIME = Pattern.compile("[T ]\\d{1,2}:\\d\\d.*$");
  private static final Pattern SEPARATORS = Pattern.compile("[-/., ]+");
  private static final List<DateTimeFormatter> DATES =
      formats(
          "uuuu M d",
          "d M uuuu",
          "M d uuuu",
          "d M uu",
          "M d uu",
          "uu M d",
          "d MMM uuuu",
          "d MMM uu",
          "d MMMM uuuu",
          "MMM d uuuu",
          "MMMM d uuuu");
  private static final List<DateTimeFormatter> MONTHS =
      formats("uuuu M", "M uuuu", "MMM uuuu", "MMMM uuuu", "MMM uu", "MMMuu", "uuuu M '01'");

  private Dates() {}

  /** Ignores a time of day. */
  public static LocalDate date(String text) {
    return only(text, DATES, LocalDate::from, "a date such as 2027-03-04");
  }

  public static YearMonth month(String text) {
    return only(text, MONTHS, YearMonth::from, "a month such as 2027-03");
  }

  private static <T> T only(
      String text, List<DateTimeFormatter> formats, TemporalQuery<T> query, String wanted) {
    String words = SEPARATORS.matcher(TIME.matcher(text.strip()).replaceFirst("")).replaceAll(" ");
    List<T> readings =
        formats.stream().flatMap(format -> reading(words, format, query)).distinct().toList();
    if (readings.isEmpty()) {
      throw new SheetException("is not " + wanted);
    }
    if (readings.size() > 1) {
      throw new SheetException(
          "is ambiguous: it could be %s or %s".formatted(readings.get(0), readings.get(1)));
    }
    return readings.getFirst();
  }

  private static <T> Stream<T> reading(
      String words, DateTimeFormatter format, TemporalQuery<T> query) {
    // Most forms do not fit, and finding that out without an exception is far quicker.
    var position = new ParsePosition(0);
    if (format.parseUnresolved(words, position) == null || position.getIndex() < words.length()) {
      return Stream.empty();
    }
    try {
      return Stream.of(format.parse(words, query));
    } catch (DateTimeParseException noSuchDay) {
      return Stream.empty();
    }
  }

  private static List<DateTimeFormatter> formats(String... patterns) {
    return Stream.of(patterns)
        .map(
            pattern ->
                new DateTimeFormatterBuilder()
                    .parseCaseInsensitive()
                    .appendPattern(pattern)
                    .toFormatter(Locale.US)
                    .withResolverStyle(ResolverStyle.STRICT))
        .toList();
  }
}
