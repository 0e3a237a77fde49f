package org.keelrow.cli.client;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.Month;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.keelrow.api.sheet.Layout;
import org.keelrow.api.sheet.Notation;
import org.keelrow.api.sheet.Period;
import org.keelrow.api.sheet.Row;
import org.keelrow.api.sheet.Sheet;
import org.keelrow.api.sheet.SheetException;
import org.keelrow.api.v1.CurvePrice;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.PostCurve;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Failure;
import org.keelrow.protocol.rules.IndexNames;

/** One day's forward prices, as an exchange lists them: a row for each index and period. */
final class CurveFile {
  // A column may have any of these headings. If the file has several, the first of them is read.
  private static final List<String> INDEX =
      List.of("index", "route", "symbol", "product_code", "product", "commodity");
  private static final List<String> MONTH =
      List.of("month", "period", "contract_month", "delivery_month", "tenor", "strip", "contract");
  private static final List<String> PRICE =
      List.of("settlement_price", "settle_price", "settlement", "settle", "price", "value");
  private static final List<String> DATES = List.of("date", "trade_date", "business_date");

  /** A month's last trading day is no earlier than this, even in December. */
  private static final int LATE_IN_A_MONTH = 20;

  private final String index;
  private final String month;
  private final String price;
  private final Optional<Forward.Unit> usualUnit;
  private final Map<List<String>, CurvePrice> prices = new LinkedHashMap<>();

  /** The other cells of rows for months that begin no quarter. None of them can mean a quarter. */
  private final Set<Row.Cell> ofMonths = new HashSet<>();

  private final SetMultimap<String, String> byColumn = HashMultimap.create();
  private Optional<LocalDate> date;

  private CurveFile(List<String> columns, Optional<Forward.Unit> unit, Optional<LocalDate> date) {
    index = columns.get(0);
    month = columns.get(1);
    price = columns.get(2);
    usualUnit = unit;
    this.date = date;
  }

  /**
   * The whole curve, or a failure that names the rows at fault.
   *
   * @param only the indexes to take, or none for all
   */
  static PostCurve.Builder read(
      Path file,
      Notation notation,
      Optional<Forward.Unit> unit,
      Optional<LocalDate> date,
      Set<String> only) {
    List<String> columns =
        SheetFile.parse(file, bytes -> Sheet.headings(bytes, List.of(INDEX, MONTH, PRICE)));
    CurveFile curve = new CurveFile(columns, unit, date);
    List<String> optional = Stream.concat(Stream.of("unit"), DATES.stream()).toList();
    Layout layout = new Layout(Layout.Kind.INSTRUCTIONS, columns, optional, List.of(curve.price));
    SheetFile sheet = new SheetFile(file, layout, notation);
    sheet.rows().forEach(curve::survey);
    sheet.read(
        "Nothing was posted.",
        row -> {
          String named = row.optional(curve.index);
          if (only.isEmpty() || only.stream().anyMatch(one -> IndexNames.match(one, named))) {
            curve.add(row);
          }
        });
    for (String wanted : only) {
      if (curve.prices.values().stream().noneMatch(p -> IndexNames.match(p.getIndex(), wanted))) {
        throw Failure.refused("Nothing was posted. %s has no price of %s.".formatted(file, wanted));
      }
    }
    if (curve.prices.isEmpty()) {
      throw Failure.refused("Nothing was posted. " + file + " has no prices.");
    }
    // Yesterday's file would pass for today's, so no date is assumed.
    LocalDate day =
        curve.date.orElseThrow(
            () -> Failure.usage("The file has no date. Add a date column, or give --date."));
    return PostCurve.newBuilder().setDate(day.toString()).addAllPrices(curve.prices.values());
  }

  private void add(Row row) {
    DATES.stream().filter(name -> !row.optional(name).isEmpty()).forEach(name -> date(row, name));
    Period period = row.read(month, Period::read);
    row.mustNotName(() -> "the price for " + period, period::isPlainlyNot);
    row.unknownCells().forEach(cell -> check(row, cell, period));
    Forward.Unit unit = FixingsFile.unitOf(row, usualUnit);
    CurvePrice quote =
        CurvePrice.newBuilder()
            .setIndex(row.text(index))
            .setMonth(period.toString())
            .setUnit(unit)
            .setPrice(row.cents(price, Dollars.unitsPerLot(unit)))
            .build();
    CurvePrice earlier =
        prices.putIfAbsent(List.of(IndexNames.key(quote.getIndex()), quote.getMonth()), quote);
    if (earlier != null && !earlier.equals(quote)) {
      throw new SheetException(
          "line %d: a second, different price of %s for %s"
              .formatted(row.line(), quote.getIndex(), period));
    }
  }

  private void survey(Row row) {
    row.unknownCells().forEach(cell -> byColumn.put(cell.column(), cell.text()));
    try {
      if (!beginsAQuarter(row.read(month, Period::read))) {
        ofMonths.addAll(row.unknownCells());
      }
    } catch (SheetException namedLater) {
      // A bad row shows nothing.
    }
  }

  /** Some files give a quarter or a year as its first month, with its length or end beside it. */
  private void check(Row row, Row.Cell cell, Period period) {
    List<LocalDate> dates = row.possibleDates(cell.text());
    if (!dates.isEmpty()) {
      if (date.isPresent()
          && dates.stream()
              .noneMatch(day -> fits(day, period, byColumn.get(cell.column()).size() > 1))) {
        throw doubt(
            row,
            cell,
            "is not the curve's date, %s, nor the start or end of %s; correct the date or the period"
                .formatted(date.orElseThrow(), period));
      }
    } else if (period.months() == 1
        && beginsAQuarter(period)
        && (MONTH.contains(cell.column()) || cell.text().chars().anyMatch(Character::isLetter))
        && Period.plainlyIn(cell.text()).isEmpty()
        && !ofMonths.contains(cell)) {
      throw doubt(
          row,
          cell,
          "may mean that the price is for more than %s; write a longer period as %s or %s"
              .formatted(period, new Period(period.first(), 3), new Period(period.first(), 12)));
    }
  }

  /** An earlier date that every row has is more likely that of an old file than a period's. */
  private boolean fits(LocalDate day, Period period, boolean varies) {
    boolean bounds =
        day.equals(period.first().atDay(1))
            || (YearMonth.from(day).equals(period.all().getLast())
                && day.getDayOfMonth() >= LATE_IN_A_MONTH);
    return day.equals(date.orElseThrow())
        || (bounds && (varies || day.isAfter(date.orElseThrow())));
  }

  private static boolean beginsAQuarter(Period period) {
    Month first = period.first().getMonth();
    return first == first.firstMonthOfQuarter();
  }

  private static SheetException doubt(Row row, Row.Cell cell, String complaint) {
    return new SheetException(
        "line %d, %s: %s %s, or if that column is about something else give --accept-column '%s'"
            .formatted(
                row.line(), cell.column(), Row.quoted(cell.text()), complaint, cell.column()));
  }

  private void date(Row row, String column) {
    LocalDate stated = row.date(column, LocalDate.now(ZoneOffset.UTC));
    date = date.or(() -> Optional.of(stated));
    if (!date.orElseThrow().equals(stated)) {
      throw new SheetException(
          "line %d, %s: it is %s, and the curve is of %s"
              .formatted(row.line(), column, stated, date.orElseThrow()));
    }
  }
}
