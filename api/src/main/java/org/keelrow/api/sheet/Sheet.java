package org.keelrow.api.sheet;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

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
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Reads a CSV file with a header: UTF-8, UTF-16 or Windows-1252, separated by commas, semicolons or
 * tabs. A title above the header, blank lines and unknown columns are skipped. "Own Collateral"
 * names own_collateral.
 */
public final class Sheet {
  public static final int MAX_BYTES = 32 << 20;

  private static final Pattern SEPARATOR_HINT = Pattern.compile("\"?sep=([,;\\t|])\"?(?=\\R)");
  private static final Pattern PADDING = Pattern.compile("^[\\h\\v]++|(?<![\\h\\v])[\\h\\v]++$");

  private static final int MOST_TITLE_LINES = 20;

  private Sheet() {}

  /**
   * The rows of a file, or a {@link SheetException} if it cannot be read at all.
   *
   * @param required the columns that it must have
   * @param numeric the columns whose cells show whether 1,250 is more than a thousand
   */
  public static List<Row> read(byte[] file, List<String> required, List<String> numeric) {
    if (file.length > MAX_BYTES) {
      throw new SheetException("the file is larger than " + (MAX_BYTES >> 20) + " MiB");
    }
    List<CsvRecord> records = records(decode(file), required);
    if (records.isEmpty()) {
      throw new SheetException("the file is empty");
    }
    int header =
        headerAmong(records.stream().map(record -> String.join(",", cells(record))), required);
    Map<String, Integer> columns = columns(cells(records.get(header)));
    List<String> missing = required.stream().filter(name -> !columns.containsKey(name)).toList();
    if (!missing.isEmpty()) {
      throw new SheetException("the header has no column " + String.join(", ", missing));
    }
    List<Row> rows = new ArrayList<>();
    Habits habits = new Habits(rows, numeric);
    for (CsvRecord record : records.subList(header + 1, records.size())) {
      rows.add(new Row(record.getStartingLineNumber(), cells(record), columns, habits));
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

  private static List<CsvRecord> records(String text, List<String> required) {
    Matcher hint = SEPARATOR_HINT.matcher(text);
    boolean hinted = hint.lookingAt();
    try {
      return CsvReader.builder()
          .fieldSeparator(hinted ? hint.group(1).charAt(0) : separator(text, required))
          .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
          .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
          .ofCsvRecord(hinted ? text.substring(hint.end()) : text)
          .stream()
          .filter(record -> cells(record).stream().anyMatch(cell -> !cell.isEmpty()))
          .toList();
    } catch (CsvParseException e) {
      throw new SheetException("the file is not CSV: " + e.getMessage());
    }
  }

  /** The place of the first of the top lines that names most of the columns. */
  private static int headerAmong(Stream<String> lines, List<String> required) {
    List<Long> named =
        lines
            .limit(MOST_TITLE_LINES)
            .map(Sheet::columnName)
            .map(line -> required.stream().filter(line::contains).count())
            .toList();
    return named.indexOf(Collections.max(named));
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
        .max(Comparator.comparingLong(mark -> header.chars().filter(c -> c == mark).count()))
        .orElseThrow();
  }

  private static List<String> cells(CsvRecord record) {
    return record.getFields().stream().map(cell -> PADDING.matcher(cell).replaceAll("")).toList();
  }

  private static Map<String, Integer> columns(List<String> header) {
    Map<String, Integer> columns = new HashMap<>();
    for (int i = 0; i < header.size(); i++) {
      String name = columnName(header.get(i));
      if (!name.isEmpty() && columns.put(name, i) != null) {
        throw new SheetException("the header has two columns called " + name);
      }
    }
    return columns;
  }
}
