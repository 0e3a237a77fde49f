package org.keelrow.api.sheet;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** How one file writes its numbers and dates, as far as its unambiguous cells show. */
final class Habits {
  private final List<Row> rows;
  private final List<String> numeric;
  private final Map<List<String>, Set<Numbers.Mark>> marks = new HashMap<>();
  private final Map<String, Set<Dates.Order>> orders = new HashMap<>();

  /** The rows may be added later, before any is read. */
  Habits(List<Row> rows, List<String> numeric) {
    this.rows = rows;
    this.numeric = numeric;
  }

  Set<Numbers.Mark> marks() {
    return marks.computeIfAbsent(
        numeric, _ -> shown(numeric, Numbers.Mark.class, Numbers::marksOf));
  }

  Set<Dates.Order> orders(String column) {
    return orders.computeIfAbsent(
        column, _ -> shown(List.of(column), Dates.Order.class, Dates::ordersOf));
  }

  /**
   * The one way that some cell requires. If none does, or cells disagree, every way is possible.
   */
  private <W extends Enum<W>> Set<W> shown(
      List<String> columns, Class<W> ways, Function<String, Set<W>> waysToRead) {
    Stream<String> cells = rows.stream().flatMap(row -> columns.stream().map(row::optional));
    List<Set<W>> required =
        cells.distinct().map(waysToRead).filter(set -> set.size() == 1).distinct().toList();
    return required.size() == 1 ? required.getFirst() : EnumSet.allOf(ways);
  }
}
