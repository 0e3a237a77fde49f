package org.keelrow.cli.client;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.keelrow.api.sheet.Layout;
import org.keelrow.api.sheet.Meaning;
import org.keelrow.api.sheet.Notation;
import org.keelrow.api.sheet.Row;
import org.keelrow.api.sheet.SheetException;
import org.keelrow.api.sheet.Units;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.IndexValue;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Words;
import org.keelrow.protocol.command.Command.CheckFixings;
import org.keelrow.protocol.rules.IndexNames;

/** A publisher's CSV of index values: the columns index, date, value and perhaps unit. */
final class FixingsFile {
  private static final Layout LAYOUT =
      new Layout(
          Layout.Kind.INSTRUCTIONS,
          List.of("index", "date", "value"),
          List.of("unit"),
          List.of("value"));

  private FixingsFile() {}

  /** All of its values, or a failure that names the rows at fault. */
  static List<IndexValue> read(
      Path file, Notation notation, Optional<Forward.Unit> usualUnit, Consumer<String> notes) {
    Map<List<String>, IndexValue> values = new LinkedHashMap<>();
    new SheetFile(file, LAYOUT, notation)
        .read(
            "Nothing was posted.",
            notes,
            row -> {
              IndexValue value = value(row, usualUnit);
              IndexValue earlier =
                  values.putIfAbsent(
                      List.of(IndexNames.key(value.getIndex()), value.getDate()), value);
              if (earlier != null && !earlier.equals(value)) {
                throw new SheetException(
                    "line %d: a second, different value of %s for %s"
                        .formatted(row.line(), value.getIndex(), value.getDate()));
              }
            });
    return List.copyOf(values.values());
  }

  /** Slices that the node can check one at a time. */
  static List<List<IndexValue>> inWholeIndexes(List<IndexValue> values) {
    Map<String, List<IndexValue>> byIndex =
        values.stream()
            .collect(groupingBy(one -> CheckFixings.keyOf(one.getIndex()), TreeMap::new, toList()));
    List<List<IndexValue>> slices = new ArrayList<>();
    for (List<IndexValue> index : byIndex.values()) {
      if (index.size() > CheckFixings.MAX_VALUES) {
        throw Failure.refused(
            "Nothing was posted. A file may have 10,000 values of one index, and this has more of %s."
                .formatted(Words.plain(index.getFirst().getIndex())));
      }
      if (slices.isEmpty() || slices.getLast().size() + index.size() > CheckFixings.MAX_VALUES) {
        slices.add(new ArrayList<>());
      }
      slices.getLast().addAll(index);
    }
    return slices;
  }

  private static IndexValue value(Row row, Optional<Forward.Unit> usualUnit) {
    LocalDate date = row.date("date", LocalDate.now(ZoneOffset.UTC));
    String index = row.text("index");
    IndexValue.Builder value = IndexValue.newBuilder().setIndex(index).setDate(date.toString());
    if (row.text("value").equalsIgnoreCase("holiday")) {
      row.mustMean(Meaning.ofFixing(index, date, null));
      return value.setHoliday(true).build();
    }
    Forward.Unit unit = unitOf(row, usualUnit);
    row.mustMean(Meaning.ofFixing(index, date, unit));
    return value.setUnit(unit).setValue(row.cents("value", Dollars.unitsPerLot(unit))).build();
  }

  /** A tonne's price posted as a lot's would be out by a thousand, so no unit is assumed. */
  static Forward.Unit unitOf(Row row, Optional<Forward.Unit> usualUnit) {
    if (row.optional("unit").isEmpty() && usualUnit.isEmpty()) {
      throw Failure.usage(
          "Line "
              + row.line()
              + " has no unit. Add a unit column, or give --unit day, tonne or container.");
    }
    return row.optional("unit").isEmpty() ? usualUnit.orElseThrow() : row.read("unit", Units::read);
  }
}
