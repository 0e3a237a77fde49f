package org.keelrow.cli.client;

import static java.util.stream.Collectors.toSet;

import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.keelrow.api.sheet.Dates;
import org.keelrow.api.sheet.Layout;
import org.keelrow.api.sheet.Meaning;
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
import org.keelrow.cli.text.Words;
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

  /** A title may say when its file was made, which can be after the curve's day. */
  private static final Pattern MADE = Pattern.compile("(?i)export|generat|print|creat|download");

  private static final Pattern COMPACT_DATE = Pattern.compile("20\\d\\d[01]\\d[0-3]\\d");
  private static final Pattern NOT_OF_A_NAME = Pattern.compile("\\([^()]*\\)|[^\\p{L}\\p{N}]");

  private final String index;
  private final String month;
  private final String price;
  private final Optional<Forward.Unit> usualUnit;
  private final Map<List<String>, CurvePrice> prices = new LinkedHashMap<>();
  private Optional<LocalDate> date;
  private boolean dated;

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
   * @param notes is told what was ignored
   */
  static PostCurve.Builder read(
      Path file,
      Notation notation,
      Optional<Forward.Unit> unit,
      Optional<LocalDate> date,
      Set<String> only,
      Consumer<String> notes) {
    List<String> columns =
        SheetFile.parse(file, bytes -> Sheet.headings(bytes, List.of(INDEX, MONTH, PRICE)));
    CurveFile curve = new CurveFile(columns, unit, date);
    List<String> optional = Stream.concat(Stream.of("unit"), DATES.stream()).toList();
    Layout layout = new Layout(Layout.Kind.INSTRUCTIONS, columns, optional, List.of(curve.price));
    SheetFile sheet = new SheetFile(file, layout, notation);
    sheet.read(
        "Nothing was posted.",
        notes,
        row -> {
          if (only.isEmpty()
              || only.stream().anyMatch(one -> IndexNames.match(one, row.optional(curve.index)))) {
            curve.add(row);
          } else {
            curve.leaveOut(row, only);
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
    if (!curve.dated) {
      sheet.reading().titles().forEach((line, title) -> checkTitle(line, title, day));
    }
    return PostCurve.newBuilder().setDate(day.toString()).addAllPrices(curve.prices.values());
  }

  private void add(Row row) {
    DATES.stream().filter(name -> !row.optional(name).isEmpty()).forEach(name -> date(row, name));
    Period period = row.period(month);
    Forward.Unit unit = unitOf(row);
    row.mustMean(Meaning.ofCurvePrice(row.text(index), period, date.orElse(null), unit));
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

  /** Only a line that is plainly a price of another index is left out. */
  private void leaveOut(Row row, Set<String> wanted) {
    Set<String> keys = wanted.stream().map(CurveFile::roughly).collect(toSet());
    if (row.isPlainlyARow()
        && !roughly(row.optional(index)).isEmpty()
        && row.holdsOnly(cell -> !keys.contains(roughly(cell)))) {
      row.leaveOut("other indexes", index);
      return;
    }
    throw new SheetException(
        "line %d, %s: %s is not a wanted index, and the line is not plainly a price of another; correct or delete it"
            .formatted(row.line(), index, Row.quoted(row.text(index))));
  }

  /** Without a footnote's mark, or a word in brackets. */
  private static String roughly(String name) {
    return NOT_OF_A_NAME.matcher(IndexNames.key(name)).replaceAll("");
  }

  private static void checkTitle(long line, String title, LocalDate day) {
    List<LocalDate> dates = Dates.within(title);
    boolean madeLater = MADE.matcher(title).find() && dates.stream().anyMatch(day::isBefore);
    if (!dates.isEmpty() && !dates.contains(day) && !madeLater) {
      throw Failure.refused(
          "Nothing was posted. Line %d, %s, has another date than the curve's, %s. Correct --date, or give --accept-line %d."
              .formatted(line, Words.plain(Row.quoted(title)), day, line));
    }
  }

  private Forward.Unit unitOf(Row row) {
    Optional<Forward.Unit> headed = row.read(price, _ -> Sheet.unitIn(price));
    Forward.Unit unit = FixingsFile.unitOf(row, usualUnit.or(() -> headed));
    return row.read(
        price,
        text -> {
          if (!headed.orElse(unit).equals(unit)) {
            throw new SheetException("has another unit in its heading than its row has");
          } else if (COMPACT_DATE.matcher(text).matches() && !Dates.within(text).isEmpty()) {
            throw new SheetException("looks like a date; give that column another heading");
          }
          return unit;
        });
  }

  private void date(Row row, String column) {
    LocalDate stated = row.date(column, LocalDate.now(ZoneOffset.UTC));
    dated = true;
    date = date.or(() -> Optional.of(stated));
    if (!date.orElseThrow().equals(stated)) {
      throw new SheetException(
          "line %d, %s: it is %s, and the curve is of %s"
              .formatted(row.line(), column, stated, date.orElseThrow()));
    }
  }
}
