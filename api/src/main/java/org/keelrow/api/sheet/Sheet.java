package org.keelrow.api.sheet;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Reads a CSV file with a header: UTF-8, UTF-16 or Windows-1252, separated by commas, semicolons or
 * tabs. A title above the header and blank lines are skipped. "Own Collateral" names
 * own_collateral.
 */
public final class Sheet {
  public static final int MAX_BYTES = 32 << 20;

  private static final Pattern SEPARATOR_HINT = Pattern.compile("\"?sep=([,;\\t|])\"?(?=\\R)");
  private static final Pattern BETWEEN_CELLS = Pattern.compile("[,;\\t\"]");

  private static final int MOST_TITLE_LINES = 20;
  private static final int MOST_ROWS = 150_000;
  private static final int MOST_COLUMNS = 16_384;
  private static final int MOST_CELLS = 1_500_000;

  private record Line(long number, List<String> cells) {
    String text() {
      return String.join(" ", cells).strip();
    }

    boolean isCaption() {
      return Collections.frequency(cells, "") == cells.size() - 1;
    }

    List<String> columns() {
      return cells.stream().map(Sheet::columnName).toList();
    }

    boolean names(List<String> columns) {
      return columns.stream().allMatch(this::names);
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
    if (file.length > MAX_BYTES) {
      throw new SheetException("the file is larger than " + (MAX_BYTES >> 20) + " MiB");
    }
    List<String> required = layout.required();
    String text = decode(file);
    Matcher hint = SEPARATOR_HINT.matcher(text);
    boolean hinted = hint.lookingAt();
    char separator = hinted ? hint.group(1).charAt(0) : separator(text, required);
    List<Line> records = records(hinted ? text.substring(hint.end()) : text, separator, required);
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
    RowKind kind = new RowKind(names, layout);
    List<Row> rows = new ArrayList<>();
    Ambiguities ambiguities = new Ambiguities(rows, layout, separator, notation);
    Section section = Section.PLAIN;
    for (Line title : records.subList(0, header)) {
      section = section.underCaption(title.number, title.text());
    }
    for (Line line : records.subList(header + 1, records.size())) {
      rows.add(new Row(line.number, line.cells, names, section, kind, ambiguities));
      if (line.isCaption()) {
        section = section.underCaption(line.number, line.text());
      } else if (line.names(required)) {
        section = section.underHeader(line.number, line.columns().equals(columns));
      }
    }
    return rows;
  }

  private static String decode(byte[] file) {
    int start = file.length < 2 ? 0 : ByteBuffer.wrap(file).getChar();
    if (start == 0xFEFF || start == 0xFFFE) {
      return new String(file, UTF_16);
    }
    if (start == ('P' << 8 | 'K') && file.length > 2 && file[2] == 3) {
      throw new SheetException("the file is a workbook; save it as CSV");
    }
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(file)).toString().replace("\uFEFF", "");
    } catch (CharacterCodingException notUtf8) {
      return new String(file, Charset.forName("windows-1252"));
    }
  }

  /** Rows of any length come through, since titles and totals are short. A {@link Row} checks. */
  private static List<Line> records(String text, char separator, List<String> required) {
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
        Line line = new Line(record.getStartingLineNumber(), cells(record));
        if (line.cells.stream().anyMatch(cell -> !cell.isEmpty())) {
          refuseSwallowedRows(line, separator, required.size());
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

  /** Two stray quotes make one cell of all the rows between them, which is valid CSV. */
  private static void refuseSwallowedRows(Line line, char separator, int columns) {
    long least = Math.max(columns, line.cells.size()) - 1L;
    for (String cell : line.cells) {
      if ((cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0)
          && cell.lines().anyMatch(part -> count(separator, part) >= least)) {
        throw new SheetException(
            "line %d has a quote that is not closed until a later row".formatted(line.number));
      }
    }
  }

  private static long count(char mark, String text) {
    return text.chars().filter(c -> c == mark).count();
  }

  /**
   * The place of the first of the top lines that names most of the columns. A title may mention
   * them, so a name counts only as a whole cell, by any separator. It may even list them all, so a
   * later line that names as many is preferred if nothing between the two could be a row.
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
          && (next == header + 1 || !top.get(next).equals(top.get(header)))) {
        header = next;
      } else if (names.get(next).stream().filter(name -> !name.isEmpty()).count() > 1) {
        break;
      }
    }
    return header;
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

  private static String columnName(String heading) {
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
