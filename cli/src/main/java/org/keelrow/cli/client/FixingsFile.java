package org.keelrow.cli.client;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.keelrow.api.sheet.Row;
import org.keelrow.api.sheet.Sheet;
import org.keelrow.api.sheet.SheetException;
import org.keelrow.api.sheet.Units;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.IndexValue;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Words;
import org.keelrow.protocol.rules.IndexNames;

/** A publisher's CSV of index values: the columns index, date, value and perhaps unit. */
final class FixingsFile {
  private static final int PROBLEMS_SHOWN = 20;

  private FixingsFile() {}

  /** All of its values, or a failure that names the rows at fault. */
  static List<IndexValue> read(Path file, Optional<Forward.Unit> usualUnit) {
    Map<List<String>, IndexValue> values = new LinkedHashMap<>();
    List<String> problems = new ArrayList<>();
    for (Row row : rows(file)) {
      try {
        IndexValue value = value(row, usualUnit);
        IndexValue earlier =
            values.putIfAbsent(List.of(IndexNames.key(value.getIndex()), value.getDate()), value);
        if (earlier != null && !earlier.equals(value)) {
          problems.add(
              "line %d: a second, different value of %s for %s"
                  .formatted(row.line(), value.getIndex(), value.getDate()));
        }
      } catch (SheetException e) {
        problems.add(String.valueOf(e.getMessage()));
      }
    }
    if (!problems.isEmpty()) {
      throw Failure.refused(
          "Nothing was posted. %s has %s:%n%s"
              .formatted(
                  file,
                  Words.count(problems.size(), "bad row"),
                  problems.stream()
                      .limit(PROBLEMS_SHOWN)
                      .map(problem -> "  " + Words.plain(problem))
                      .collect(joining("\n"))));
    }
    return List.copyOf(values.values());
  }

  private static List<Row> rows(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      return Sheet.read(
          in.readNBytes(Sheet.MAX_BYTES + 1), List.of("index", "date", "value"), List.of("value"));
    } catch (SheetException e) {
      throw Failure.refused(file + ": " + Words.plain(String.valueOf(e.getMessage())));
    } catch (IOException e) {
      throw Failure.refused(file + (Files.exists(file) ? " cannot be read." : " does not exist."));
    }
  }

  private static IndexValue value(Row row, Optional<Forward.Unit> usualUnit) {
    IndexValue.Builder value =
        IndexValue.newBuilder().setIndex(row.text("index")).setDate(row.date("date").toString());
    if (row.text("value").equalsIgnoreCase("holiday")) {
      return value.setHoliday(true).build();
    }
    // A tonne's price posted as a lot's would be out by a thousand, so no unit is assumed.
    if (row.optional("unit").isEmpty() && usualUnit.isEmpty()) {
      throw Failure.usage(
          "Line "
              + row.line()
              + " has no unit. Add a unit column, or give --unit day, tonne or container.");
    }
    Forward.Unit unit =
        row.optional("unit").isEmpty() ? usualUnit.orElseThrow() : row.read("unit", Units::read);
    return value.setUnit(unit).setValue(row.cents("value", Dollars.unitsPerLot(unit))).build();
  }
}
