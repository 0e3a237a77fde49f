package org.keelrow.drill.scenario;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.tomlj.Toml;
import org.tomlj.TomlArray;
import org.tomlj.TomlParseError;
import org.tomlj.TomlParseResult;
import org.tomlj.TomlPosition;
import org.tomlj.TomlTable;

/** One table of a TOML file. It checks types and ranges, and knows which line to blame. */
final class Section {
  private final TomlTable table;
  private final int line;

  private Section(TomlTable table, int line) {
    this.table = table;
    this.line = line;
  }

  static Section parse(String text) {
    TomlParseResult file = Toml.parse(text);
    if (file.hasErrors()) {
      TomlParseError first = file.errors().getFirst();
      throw new ScenarioException(first.position().line(), String.valueOf(first.getMessage()));
    }
    return new Section(file, 1);
  }

  /** Refuses every key but these, which are separated by spaces. */
  Section allowing(String keys) {
    List<String> known = List.of(keys.split(" "));
    for (String key : table.keySet()) {
      require(
          known.contains(key), key, "is not a key here; the keys are " + String.join(", ", known));
    }
    return this;
  }

  boolean has(String key) {
    return table.contains(List.of(key));
  }

  /** A nested table, which is empty if the file has none. */
  Section section(String key) {
    return new Section(
        has(key) ? value(key, TomlTable.class, "a table") : Toml.parse(""), lineOf(key));
  }

  /** An array of tables, which is empty if the file has none. */
  List<Section> sections(String key) {
    List<Section> sections = new ArrayList<>();
    if (has(key)) {
      String expected = "written as [[" + key + "]]";
      TomlArray array = value(key, TomlArray.class, expected);
      for (int i = 0; i < array.size(); i++) {
        require(array.get(i) instanceof TomlTable, key, "must be " + expected);
        sections.add(new Section(array.getTable(i), array.inputPositionOf(i).line()));
      }
    }
    return sections;
  }

  String text(String key) {
    return value(key, String.class, "text in quotes");
  }

  boolean flag(String key) {
    return has(key) && value(key, Boolean.class, "true or false");
  }

  <T> T choice(String key, T[] choices) {
    String text = text(key);
    return Stream.of(choices)
        .filter(choice -> choice.toString().equals(text))
        .findFirst()
        .orElseThrow(() -> refusal(key, "must be one of " + Arrays.toString(choices)));
  }

  long whole(String key, long least, long most) {
    long value = value(key, Long.class, "a whole number");
    require(value >= least && value <= most, key, "must be from " + least + " to " + most);
    return value;
  }

  int count(String key, int least, int most) {
    return (int) whole(key, least, most);
  }

  int count(String key, int least, int most, int absent) {
    return has(key) ? count(key, least, most) : absent;
  }

  double number(String key, double least, double most) {
    double value = value(key, Number.class, "a number").doubleValue();
    require(
        value >= least && value <= most,
        key,
        "must be from " + plain(least) + " to " + plain(most));
    return value;
  }

  double number(String key, double least, double most, double absent) {
    return has(key) ? number(key, least, most) : absent;
  }

  /** A list of at least one whole number. */
  List<Long> wholes(String key, long least, long most, List<Long> absent) {
    if (!has(key)) {
      return absent;
    }
    String expected = "a list of whole numbers from " + least + " to " + most;
    List<Object> values = value(key, TomlArray.class, expected).toList();
    require(
        !values.isEmpty()
            && values.stream().allMatch(v -> v instanceof Long n && n >= least && n <= most),
        key,
        "must be " + expected);
    return values.stream().map(Long.class::cast).toList();
  }

  void require(boolean holds, String key, String otherwise) {
    if (!holds) {
      throw refusal(key, otherwise);
    }
  }

  ScenarioException refusal(String key, String reason) {
    return new ScenarioException(lineOf(key), key + " " + reason);
  }

  static String plain(double number) {
    return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
  }

  private <T> T value(String key, Class<T> type, String expected) {
    Object value = table.get(List.of(key));
    require(value != null, key, "is missing");
    require(type.isInstance(value), key, "must be " + expected);
    return type.cast(requireNonNull(value));
  }

  private int lineOf(String key) {
    TomlPosition position = table.inputPositionOf(List.of(key));
    return position == null ? line : position.line();
  }
}
