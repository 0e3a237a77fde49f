package org.keelrow.api.sheet;

import com.google.common.base.CharMatcher;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.keelrow.api.v1.Forward;

/**
 * Reads a CSV file with a header: UTF-8, UTF-16 or Windows-1252, separated by commas, semicolons or
 * tabs. Blank lines are skipped, and a title above the header is listed as ignored. "Own
 * Collateral" names own_collateral.
 */
public final class Sheet {
  public static final int MAX_BYTES = 32 << 20;

  private static final Pattern SEPARATOR_HINT = Pattern.compile("\"?sep=([,;\\t|])\"?(?=\\R)");
  private static final Pattern BETWEEN_CELLS = Pattern.compile("[,;\\t\"]");
  private static final Pattern TOTAL =
      Pattern.compile("(?i)\\b((sub)?tota+l[es]?|sum(me)?|(gesamt)?ergebnis|gesamt)\\b");
  private static final Pattern FIGURE = Pattern.compile("(?i)(usd?)?\\P{L}++(usd)?");
  private static final Pattern IN_DOLLARS =
      Pattern.compile("_?[(\\[](usd|us\\$|\\$)(?<per>[^)\\]]{0,20})[)\\]]$");
  private static final CharMatcher LINE_BREAK = CharMatcher.anyOf("\r\n");
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

  private static final int MOST_TITLE_LINES = 20;
  private static final int MOST_ROWS = 150_000;
  private static final int MOST_COLUMNS = 16_384;
  private static final int MOST_CELLS = 1_500_000;

  /**
   * @param broken its cells that have line breaks, run together with all their padding
   */
  private record Line(long number, List<String> cells, String broken) {
    String text() {
      return String.join(" ", cells).strip();
    }

    /** Those of the cells that a row needs that are not empty. */
    List<String> needed(Header header, List<String> required) {
      return required.stream()
          .map(header::placeOf)
          .map(place -> place < cells.size() ? cells.get(place) : "")
          .filter(cell -> !cell.isEmpty())
          .toList();
    }

    /** Every kind of row has a figure or a date among the cells that it needs. */
    boolean mayBeARow(Header header, List<String> required) {
      List<String> needed = needed(header, required);
      return !isOneCell() && 2 * needed.size() >= required.size() && hasAFigureOrDate(needed);
    }

    Line without(int place) {
      List<String> rest = new ArrayList<>(cells);
      if (place >= 0) {
        rest.remove(place);
      }
      return new Line(number, rest, broken);
    }

    /** Whether it repeats two headings, or has different words and no figure where a row's are. */
    boolean mayBeAHeader(Header header, List<String> required) {
      List<String> needed = needed(header, required);
      return required.stream().filter(this::names).count() > 1
          || (!hasAFigureOrDate(needed)
              && 2 * needed.stream().distinct().count() > required.size());
    }

    boolean isOneCell() {
      return Collections.frequency(cells, "") == cells.size() - 1;
    }

    List<String> columns() {
      return cells.stream().map(Sheet::columnName).toList();
    }

    /** Every row is asked, and the lengths spare nearly all of its cells the pattern. */
    private boolean names(String column) {
      return cells.stream()
          .anyMatch(cell -> cell.length() == column.length() && columnName(cell).equals(column));
    }
  }

  private Sheet() {}

  /** The rows of a file, or a {@link SheetException} if it cannot be read at all. */
  public static List<Row> read(byte[] file, Layout layout, Notation notation) {
    return read(file, layout, notation, _ -> false, new Reading());
  }

  /**
   * The same, for a reader that tells its user what was ignored.
   *
   * @param isTotal the lines that the reader will leave out. Their words count as captions.
   */
  public static List<Row> read(
      byte[] file, Layout layout, Notation notation, Predicate<Row> isTotal, Reading reading) {
    if (file.length > MAX_BYTES) {
      throw new SheetException("the file is larger than " + (MAX_BYTES >> 20) + " MiB");
    }
    List<String> required = layout.required();
    String text = Encodings.textOf(file);
    Matcher hint = SEPARATOR_HINT.matcher(text);
    boolean hinted = hint.lookingAt();
    char separator = hinted ? hint.group(1).charAt(0) : separator(text, required);
    List<Line> records = records(hinted ? text.substring(hint.end()) : text, separator);
    if (records.isEmpty()) {
      throw new SheetException("the file is empty");
    }
    int header =
        headerAmong(records.stream().map(record -> String.join(",", record.cells)), required);
    List<String> headings = records.get(header).cells;
    if (headings.size() > MOST_COLUMNS) {
      throw new SheetException("the header has over 16,384 columns");
    }
    List<String> columns = records.get(header).columns();
    Header names = new Header(columns, layout);
    Accepted accepted = notation.accepted();
    records.stream()
        .filter(line -> !accepted.lines().contains(line.number))
        .forEach(line -> refuseSwallowedRows(line, separator, names));
    RowKind kind = new RowKind(names, layout, accepted);
    List<Row> rows = new ArrayList<>();
    Ambiguities ambiguities = new Ambiguities(rows, layout, separator, notation);
    var others = new OtherCells(names, layout, accepted, kind, ambiguities, reading);
    var shared = new Row.Shared(names, kind, ambiguities, others, reading);
    Function<Line, Row> asRow = line -> new Row(line.number, line.cells, List.of(), true, shared);
    // A cancellation needs only its id, and speaks for no other row.
    Predicate<Line> isCaption =
        line -> {
          Row row = asRow.apply(line);
          return line.isOneCell()
              || !((line.mayBeARow(names, required) && !isTotal.test(row)) || row.isCancelled());
        };
    List<Line> body = records.subList(header + 1, records.size());
    // Sums, and captions with no row under them, may be about any row above.
    Predicate<Line> isSum = line -> isTotal.test(asRow.apply(line));
    long lastRow =
        body.reversed().stream().dropWhile(isCaption).mapToLong(Line::number).findFirst().orElse(0);
    Section footer =
        captions(
            body.stream()
                .filter(isSum.or(line -> line.number > lastRow))
                // A cancellation can look like a sum, and a sum of 1 like a cancellation.
                .map(
                    line ->
                        line.isOneCell() ? line : line.without(kind.cancelledAt(asRow.apply(line))))
                .toList(),
            accepted);
    Section section = captions(records.subList(0, header), accepted);
    for (Line title : records.subList(0, header)) {
      reading.ignore("title", title.number, title.text());
      if (!accepted.lines().contains(title.number)) {
        reading.titles().put(title.number, title.text());
      }
    }
    for (Line line : body) {
      boolean sum = isSum.test(line);
      boolean mayBeAHeader = !sum && line.mayBeAHeader(names, required);
      boolean caption = !sum && !mayBeAHeader && isCaption.test(line);
      if (sum) {
        reading.ignore("totals", line.number, line.text());
      }
      if (caption && accepted.lines().contains(line.number)) {
        reading.ignore("captions", line.number, line.text());
      } else if (!(mayBeAHeader && line.columns().equals(columns))) {
        boolean shaped = !caption && !mayBeAHeader;
        rows.add(new Row(line.number, line.cells, List.of(section, footer), shaped, shared));
      }
      if (mayBeAHeader) {
        section =
            section.withHeader(
                line.number, line.columns(), columns, names.placeOf(required.getFirst()));
      } else if (caption) {
        section = section.withStray(line.number, line.text(), accepted);
      }
    }
    return rows;
  }

  /**
   * For columns that may each go by several headings, those that a file uses. They are from the
   * first of its top lines that has one for each column.
   */
  public static List<String> headings(byte[] file, List<List<String>> choices) {
    Stream<String> top = Encodings.textOf(file).lines().filter(line -> !line.isBlank());
    for (List<String> names : top.limit(MOST_TITLE_LINES).map(Sheet::namesIn).toList()) {
      List<String> found =
          choices.stream()
              .flatMap(
                  some ->
                      some.stream()
                          .flatMap(one -> names.stream().filter(name -> isCalled(name, one)))
                          .limit(1))
              .toList();
      if (found.size() == choices.size()) {
        return found;
      }
    }
    throw new SheetException(
        "the header needs a column of each of these kinds: "
            + String.join("; ", choices.stream().map(some -> String.join(" or ", some)).toList()));
  }

  private static boolean isCalled(String name, String wanted) {
    return name.startsWith(wanted)
        && (name.equals(wanted) || IN_DOLLARS.matcher(name.substring(wanted.length())).matches());
  }

  /** The unit in a heading such as Price (USD/day). */
  public static Optional<Forward.Unit> unitIn(String heading) {
    Matcher aside = IN_DOLLARS.matcher(heading);
    return aside.find() && !aside.group("per").isEmpty()
        ? Optional.of(Units.read(aside.group("per")))
        : Optional.empty();
  }

  /** Nearly every row has a plain figure, which spares its other cells the search for dates. */
  private static boolean hasAFigureOrDate(List<String> cells) {
    return cells.stream()
            .anyMatch(cell -> DIGIT.matchesAnyOf(cell) && FIGURE.matcher(cell).matches())
        || cells.stream().anyMatch(Sheet::isFigureOrDate);
  }

  /** Whether it is a number, or is or has a date or a period. */
  public static boolean isFigureOrDate(String cell) {
    return DIGIT.matchesAnyOf(cell)
        && (FIGURE.matcher(cell).matches()
            || !Period.plainlyIn(cell).isEmpty()
            || Dates.isDateOrTime(cell));
  }

  /** Whether it has a word that labels a line of sums. */
  public static boolean saysTotal(String cell) {
    return TOTAL.matcher(cell).find();
  }

  private static Section captions(List<Line> lines, Accepted accepted) {
    Section section = Section.PLAIN;
    for (Line line : lines) {
      section = section.withCaption(line.number, line.text(), accepted);
    }
    return section;
  }

  /** Rows of any length come through, since titles and totals are short. A {@link Row} checks. */
  private static List<Line> records(String text, char separator) {
    List<Line> lines = new ArrayList<>();
    long cellsKept = 0;
    try {
      for (CsvRecord record :
          CsvReader.builder()
              .fieldSeparator(separator)
              .allowUnclosedQuote(false)
              .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
              .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
              .ofCsvRecord(text)) {
        Line line =
            new Line(
                record.getStartingLineNumber(),
                cells(record),
                String.join(
                    "", record.getFields().stream().filter(LINE_BREAK::matchesAnyOf).toList()));
        if (line.cells.stream().anyMatch(cell -> !cell.isEmpty())) {
          lines.add(line);
          cellsKept += line.cells.size();
        }
        if (lines.size() > MOST_ROWS || cellsKept > MOST_CELLS) {
          throw new SheetException(
              "the file has over 150,000 rows or 1,500,000 cells; import it in parts");
        }
      }
      return lines;
    } catch (CsvParseException e) {
      String cause = e.getCause() == null ? "" : ": " + e.getCause().getMessage();
      throw new SheetException("the file is not CSV: " + e.getMessage() + cause);
    }
  }

  /**
   * Two stray quotes make one cell of all that is between them, which is valid CSV. Then either the
   * cells with line breaks have a row's separators, or the line has enough for two rows in all.
   */
  private static void refuseSwallowedRows(Line line, char separator, Header header) {
    long inside = count(separator, line.broken);
    if (!line.broken.isEmpty()
        && (inside >= header.named() - 1
            || inside + line.cells.size() - 1 >= 2L * (header.width() - 1))) {
      throw new SheetException(
          "line %d has a quote that is not closed until a later row; correct the file, or give --accept-line %d if all of that is one cell"
              .formatted(line.number, line.number));
    }
  }

  private static long count(char mark, String text) {
    return text.chars().filter(c -> c == mark).count();
  }

  /**
   * The place of the first of the top lines that names most of the columns. A title may mention
   * them, so a name counts only as a whole cell, by any separator. It may even list them all, so a
   * later line that names as many is preferred if neither it nor a line between could be a row.
   */
  private static int headerAmong(Stream<String> lines, List<String> required) {
    List<String> top = lines.limit(MOST_TITLE_LINES).toList();
    List<List<String>> names = top.stream().map(Sheet::namesIn).toList();
    List<Long> named =
        names.stream().map(line -> required.stream().filter(line::contains).count()).toList();
    long most = Collections.max(named);
    int header = named.indexOf(most);
    for (int next = header + 1; next < top.size(); next++) {
      if (named.get(next) == most
          && !hasFigures(names.get(next), names.get(header), required)
          && (next == header + 1 || !top.get(next).equals(top.get(header)))) {
        header = next;
      } else if (names.get(next).stream().filter(name -> !name.isEmpty()).count() > 1) {
        break;
      }
    }
    return header;
  }

  /** Every kind of row has a figure in some required column, whatever its remarks say. */
  private static boolean hasFigures(List<String> line, List<String> header, List<String> required) {
    return required.stream()
        .map(header::indexOf)
        .anyMatch(
            place -> place >= 0 && place < line.size() && DIGIT.matchesAnyOf(line.get(place)));
  }

  private static List<String> namesIn(String line) {
    return BETWEEN_CELLS
        .splitAsStream(line)
        .limit(MOST_CELLS)
        .map(cell -> columnName(unpadded(cell)))
        .toList();
  }

  private static String unpadded(String cell) {
    return CharMatcher.whitespace().trimFrom(cell);
  }

  static String columnName(String heading) {
    return heading.toLowerCase(Locale.ROOT).replaceAll("[ -]+", "_");
  }

  /** Whichever the header has most of. */
  private static char separator(String text, List<String> required) {
    List<String> top =
        text.lines().filter(line -> !line.isBlank()).limit(MOST_TITLE_LINES).toList();
    String header = top.isEmpty() ? "" : top.get(headerAmong(top.stream(), required));
    return Stream.of(',', ';', '\t')
        .max(Comparator.comparingLong(mark -> count(mark, header)))
        .orElseThrow();
  }

  private static List<String> cells(CsvRecord record) {
    return record.getFields().stream().map(Sheet::unpadded).toList();
  }
}
