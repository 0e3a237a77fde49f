package org.keelrow.api.sheet;

import java.text.ParsePosition;
import java.time.LocalDate;
import java.time.Month;
import java.time.YearMonth;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.TemporalQuery;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Dates and months in the forms that spreadsheets save. Every form is tried, and all must agree.
 */
public final class Dates {
  private static final Pattern SEPARATORS = Pattern.compile("[-/.,'’ ]+");
  private static final Pattern COMPACT = Pattern.compile("^((?:19|20)\\d\\d)(\\d\\d)(\\d\\d)?$");
  private static final Pattern AMOUNT = Pattern.compile("\\d+[,.'’ ]\\d{3}[,.'’ ]\\d+");
  private static final Pattern MAY_BE_A_DATE = Pattern.compile("(?=.*\\d\\d).{6,60}");
  private static final Pattern TIME = Pattern.compile("(?i)\\d\\d?(:\\d\\d){1,2}( ?[ap]m)?");
  private static final Pattern ORDINAL = Pattern.compile("(?<=\\d)(st|nd|rd|th)\\b");
  private static final Pattern AMONG_WORDS =
      Pattern.compile(
          "(?<![\\p{L}\\d])(\\d{1,4}[-/.]\\d\\d?[-/.]\\d{1,4}|20\\d{6}|" + Period.DAY + ")(?!\\d)");
  private static final List<DateTimeFormatter> PLAIN_DATES =
      formats(
          "uuuu M d",
          "uuuu MMM d",
          "[EEEE ][EEE ]d MMM uuuu",
          "[EEEE ][EEE ]MMM d uuuu",
          "dMMMuuuu");

  /** A spreadsheet turns a month into its first day. */
  private static final List<DateTimeFormatter> MONTHS =
      formats(
          "uuuu M",
          "uuuu MMM",
          "M uuuu",
          "MMM uuuu",
          "MMM uu",
          "MMMuu",
          "MMMuuuu",
          "uuuu M ['0']'1'",
          "['0']'1' MMM uuuu",
          "['0']'1' MMM uu",
          "MMM ['0']'1' uuuu",
          "['0']'1' M uuuu",
          "M ['0']'1' uuuu");

  private static final List<DateTimeFormatter> BARE_MONTHS = formats("M", "MMM");

  /** How a date is meant, when neither a whole year nor a month's name makes that clear. */
  public enum Order {
    DAY_FIRST("d M uuuu", "d M uu", "d MMM uu", "dMMMuu"),
    MONTH_FIRST("M d uuuu", "M d uu", "MMM d uu"),
    YEAR_FIRST("uu M d", "uu MMM d", "uuMMMd");

    @SuppressWarnings("ImmutableEnumChecker") // The list is unmodifiable.
    private final List<DateTimeFormatter> formats;

    Order(String... patterns) {
      formats = formats(patterns);
    }
  }

  private Dates() {}

  /**
   * The different dates that it could be, of which there is at least one. Ignores a time of day.
   */
  static List<LocalDate> readings(String text, Set<Order> possible) {
    return atLeastOne(text, formatsOf(possible), LocalDate::from, "a date such as 2027-03-04");
  }

  /** The dates that a cell under any heading could be. An amount such as 1,002.10 is none. */
  static List<LocalDate> plainlyIn(String text, Set<Order> possible) {
    return AMOUNT.matcher(text).matches() || !MAY_BE_A_DATE.matcher(text).matches()
        ? List.of()
        : readings(text, formatsOf(possible), LocalDate::from);
  }

  /** The dates that a title could have among its words. */
  public static List<LocalDate> within(String text) {
    return AMONG_WORDS
        .matcher(text)
        .results()
        .map(date -> ORDINAL.matcher(date.group()).replaceAll(""))
        .flatMap(date -> plainlyIn(date, EnumSet.allOf(Order.class)).stream())
        .toList();
  }

  static boolean isDateOrTime(String text) {
    return TIME.matcher(text).matches() || !plainlyIn(text, EnumSet.allOf(Order.class)).isEmpty();
  }

  private static Stream<DateTimeFormatter> formatsOf(Set<Order> possible) {
    return Stream.concat(
        PLAIN_DATES.stream(), possible.stream().flatMap(order -> order.formats.stream()));
  }

  public static YearMonth month(String text) {
    List<YearMonth> readings =
        atLeastOne(text, MONTHS.stream(), YearMonth::from, "a month such as 2027-03");
    if (readings.size() > 1) {
      throw new SheetException(
          "is ambiguous: it could be %s or %s".formatted(readings.get(0), readings.get(1)));
    }
    return readings.getFirst();
  }

  /** The month that a cell such as Mar or 3 names without a year. */
  static Optional<Month> bareMonth(String text) {
    return readings(text, BARE_MONTHS.stream(), Month::from).stream().findFirst();
  }

  /** The orders in which this text is a date. */
  static Set<Order> ordersOf(String text) {
    Set<Order> orders = EnumSet.allOf(Order.class);
    orders.removeIf(order -> readings(text, order.formats.stream(), LocalDate::from).isEmpty());
    return orders;
  }

  private static <T> List<T> readings(
      String text, Stream<DateTimeFormatter> formats, TemporalQuery<T> query) {
    String day = MonthNames.inEnglish(TimeOfDay.removeFrom(text.strip()));
    String words =
        SEPARATORS.matcher(COMPACT.matcher(day).replaceFirst("$1 $2 $3").strip()).replaceAll(" ");
    return formats.flatMap(format -> reading(words, format, query)).distinct().toList();
  }

  private static <T> List<T> atLeastOne(
      String text, Stream<DateTimeFormatter> formats, TemporalQuery<T> query, String wanted) {
    List<T> readings = readings(text, formats, query);
    if (readings.isEmpty()) {
      throw new SheetException("is not " + wanted);
    }
    return readings;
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
