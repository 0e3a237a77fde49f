package org.keelrow.api.sheet;

import com.google.common.base.Suppliers;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.keelrow.api.sheet.Numbers.Mark;

/**
 * Reads the cells of one file that have two readings, such as 1,250 and 03/04/2027. A slip in
 * another cell can have such a cell refused, but can never give it its other reading. The options
 * are in journal/bugs/files.md.
 */
final class Ambiguities {
  /** For each way to write them, up to two different cells that can be read in no other. */
  private record Evidence<W>(Map<W, List<String>> cells) {
    boolean allows(W way) {
      return cells.keySet().stream().allMatch(way::equals);
    }

    boolean proves(W way) {
      return allows(way) && cells.getOrDefault(way, List.of()).size() > 1;
    }

    String examples() {
      return cells.values().stream()
          .map(some -> ", and " + some.getFirst())
          .collect(Collectors.joining());
    }
  }

  /** Those who write a date so put its day first. */
  private static final Pattern DOTTED = Pattern.compile("\\d\\d?\\. ?\\d\\d?\\. ?\\d{4}");

  /** As in 24-Mar-30, which is how a spreadsheet writes a date with its day first. */
  private static final Pattern NAMED = Pattern.compile("\\d\\d?[-/., ]*\\p{L}{3}");

  private static final Pattern NUMBERED = Pattern.compile("\\d+[-/., ]+\\d");

  private static final Pattern DAY_OR_MONTH_FIRST = Pattern.compile("(\\d\\d?[-/.,'’ ]+){2}\\d{4}");

  private static final int RECENT_DAYS = 31;

  private final List<Row> rows;
  private final Notation stated;
  private final Mark bySeparator;
  private final Supplier<Evidence<Mark>> marks;
  private final Map<String, Evidence<Dates.Order>> orders = new HashMap<>();
  private final Map<String, Evidence<Dates.Order>> firstDays = new HashMap<>();
  private final Map<String, Boolean> instants = new HashMap<>();
  private final Map<String, Period> periods = new HashMap<>();
  private final Map<String, List<LocalDate>> possible = new HashMap<>();
  private final Map<String, Boolean> daysFirst = new HashMap<>();
  private final Map<List<String>, LocalDate> dates = new HashMap<>();

  /** The rows may be added later, before any is read. */
  Ambiguities(List<Row> rows, Layout layout, char separator, Notation stated) {
    this.rows = rows;
    this.stated = stated;
    bySeparator = separator == ';' ? Mark.COMMA : Mark.POINT;
    marks = Suppliers.memoize(() -> evidence(layout.numeric(), Numbers::marksOf));
  }

  /**
   * @param fine whether three digits after a mark are more likely decimals than thousands
   */
  BigDecimal number(String text, boolean fine) {
    if (stated.mark().isPresent()) {
      return Numbers.parse(text, stated.mark().get());
    }
    List<BigDecimal> readings = Numbers.readings(text, EnumSet.allOf(Mark.class));
    if (readings.size() == 1) {
      return readings.getFirst();
    }
    BigDecimal likely =
        readings.stream().reduce(fine ? BigDecimal::min : BigDecimal::max).orElseThrow();
    Evidence<Mark> others = marks.get();
    for (Mark mark : Mark.values()) {
      BigDecimal reading = readings.get(mark.ordinal());
      long signs =
          Stream.of(mark == bySeparator, reading.compareTo(likely) == 0, others.proves(mark))
              .filter(sign -> sign)
              .count();
      if (signs >= 2 && others.allows(mark)) {
        return reading;
      }
    }
    throw new SheetException(
        "is ambiguous: it could be %s or %s%s; correct the file, or give its decimal mark (--decimal-mark)"
            .formatted(
                readings.get(0).toPlainString(),
                readings.get(1).toPlainString(),
                others.examples()));
  }

  LocalDate date(String column, String text, LocalDate today) {
    return dates.computeIfAbsent(
        List.of(column, text),
        _ ->
            TimeOfDay.dayOf(
                text, readDate(column, text, today), stated.zone(), () -> hasInstants(column)));
  }

  private boolean hasInstants(String column) {
    return instants.computeIfAbsent(
        column,
        _ -> rows.stream().anyMatch(row -> TimeOfDay.isPlainlyAnInstant(row.optional(column))));
  }

  /** A spreadsheet turns a month into its first day, which is a date like any other. */
  Period period(String column, String text) {
    if (!DAY_OR_MONTH_FIRST.matcher(text).lookingAt()) {
      return periods.computeIfAbsent(text, Period::read);
    }
    LocalDate first =
        stated.order().isPresent()
            ? Dates.readings(text, Set.of(stated.order().get())).getFirst()
            : firstDay(column, text);
    if (first.getDayOfMonth() != 1) {
      throw new SheetException("is %s, which is not a month's first day".formatted(first));
    }
    return Period.of(YearMonth.from(first));
  }

  /** It may also be the rest of a January, if the column or the calendar suggests that. */
  private LocalDate firstDay(String column, String text) {
    List<LocalDate> readings = Dates.readings(text, EnumSet.allOf(Dates.Order.class));
    Set<Dates.Order> fitting = ordersOfFirstDays(text);
    if (readings.size() == 1 || fitting.isEmpty()) {
      return readings.getFirst();
    }
    Dates.Order order = fitting.iterator().next();
    var others =
        firstDays.computeIfAbsent(
            column, _ -> evidence(List.of(column), Ambiguities::ordersOfFirstDays));
    LocalDate first = Dates.readings(text, fitting).getFirst();
    LocalDate other = readings.get(1 - readings.indexOf(first));
    boolean nearToday =
        Math.abs(other.toEpochDay() - LocalDate.now(ZoneOffset.UTC).toEpochDay()) <= RECENT_DAYS;
    if (nearToday ? others.proves(order) : others.allows(order)) {
      return first;
    }
    throw new SheetException(
        "is ambiguous: it could be %s or %s%s; write a month as %s"
            .formatted(first, other, others.examples(), YearMonth.from(first)));
  }

  /** The orders in which it is a month's first day, or else those in which it is a date at all. */
  private static Set<Dates.Order> ordersOfFirstDays(String text) {
    Set<Dates.Order> all = ordersOfNumbers(text);
    Set<Dates.Order> firsts =
        all.stream()
            .filter(order -> Dates.readings(text, Set.of(order)).getFirst().getDayOfMonth() == 1)
            .collect(Collectors.toSet());
    return firsts.isEmpty() && all.size() == 1 ? all : firsts;
  }

  List<LocalDate> possibleDates(String text) {
    return possible.computeIfAbsent(
        text,
        _ ->
            Dates.plainlyIn(
                text, stated.order().map(Set::of).orElse(EnumSet.allOf(Dates.Order.class))));
  }

  private LocalDate readDate(String column, String text, LocalDate today) {
    Set<Dates.Order> likely =
        NAMED.matcher(text).lookingAt()
                && daysFirst.computeIfAbsent(column, _ -> hasDaysFirst(column, today))
            ? Set.of(Dates.Order.DAY_FIRST)
            : EnumSet.allOf(Dates.Order.class);
    List<LocalDate> readings = Dates.readings(text, stated.order().map(Set::of).orElse(likely));
    if (readings.size() == 1) {
      return readings.getFirst();
    }
    var others =
        orders.computeIfAbsent(
            column, _ -> evidence(List.of(column), Ambiguities::ordersOfNumbers));
    for (Dates.Order order : Dates.Order.values()) {
      boolean customary = order == Dates.Order.DAY_FIRST && DOTTED.matcher(text).lookingAt();
      if (ordersOfNumbers(text).contains(order)
          && (customary ? others.allows(order) : others.proves(order))) {
        return Dates.readings(text, Set.of(order)).getFirst();
      }
    }
    throw ambiguous(readings.get(0), readings.get(1), others.examples());
  }

  private static SheetException ambiguous(LocalDate one, LocalDate other, String examples) {
    return new SheetException(
        "is ambiguous: it could be %s or %s%s; correct the file, or give its order (--date-order)"
            .formatted(one, other, examples));
  }

  /** A date with a month's name says nothing about the order of those with three numbers. */
  private static Set<Dates.Order> ordersOfNumbers(String text) {
    return NUMBERED.matcher(text).lookingAt() ? Dates.ordersOf(text) : Set.of();
  }

  /**
   * Whether a column's dates like 25-Dec-01 make sense only with their days first. They do if there
   * are several and only that makes them all recent, or if their years first would put two of them
   * over a year ahead.
   */
  private boolean hasDaysFirst(String column, LocalDate today) {
    List<String> cells =
        rows.stream()
            .map(row -> TimeOfDay.removeFrom(row.optional(column)))
            .distinct()
            .filter(text -> NAMED.matcher(text).lookingAt() && Dates.ordersOf(text).size() > 1)
            .toList();
    List<Long> byDay = ages(cells, Dates.Order.DAY_FIRST, today);
    List<Long> byYear = ages(cells, Dates.Order.YEAR_FIRST, today);
    // Further east it is tomorrow already.
    Predicate<Long> recent = age -> age >= -1 && age <= RECENT_DAYS;
    Predicate<Long> farAhead = age -> age < -366;
    return (Set.copyOf(byDay).size() > 1
            && byDay.stream().allMatch(recent)
            && !byYear.stream().allMatch(recent))
        || (byDay.stream().noneMatch(farAhead) && byYear.stream().filter(farAhead).count() > 1);
  }

  private static List<Long> ages(List<String> cells, Dates.Order order, LocalDate today) {
    return cells.stream()
        .map(
            text ->
                today.toEpochDay() - Dates.readings(text, Set.of(order)).getFirst().toEpochDay())
        .toList();
  }

  private <W> Evidence<W> evidence(List<String> columns, Function<String, Set<W>> waysToRead) {
    Map<W, List<String>> cells = new LinkedHashMap<>();
    Set<String> seen = new HashSet<>();
    for (Row row : rows) {
      for (String column : columns) {
        String text = row.optional(column);
        Set<W> ways = row.fitsHeader() && seen.add(text) ? waysToRead.apply(text) : Set.of();
        if (ways.size() == 1) {
          List<String> some = cells.computeIfAbsent(ways.iterator().next(), _ -> new ArrayList<>());
          if (some.size() < 2) {
            some.add("line %d has %s".formatted(row.line(), Row.quoted(text)));
          }
        }
      }
    }
    return new Evidence<>(cells);
  }
}
