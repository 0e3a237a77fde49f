package org.keelrow.node.api.blotter;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.sheet.Reading;
import org.keelrow.api.sheet.Row;
import org.keelrow.api.sheet.SheetException;
import org.keelrow.api.v1.BlotterRow.State;
import org.keelrow.node.api.common.Inputs;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.rules.Labels;

/**
 * Chooses which of a file's lines speaks for each trade id. A cancellation always does. Otherwise
 * the first line does, but only if no other contradicts it, since skipping a bad line must not put
 * terms on offer that the desk has taken back.
 */
final class TradeLines {
  /** It has a note or a problem. */
  private record Line(Row row, boolean cancels, @Nullable TradeNote note, String problem) {}

  /** What the lines of one id say together. */
  private static final class Group {
    final Line first;
    @Nullable Line cancellation;
    @Nullable Line contradiction;
    @Nullable TradeNote readable;
    final List<Trade> named = new ArrayList<>();

    Group(Line first) {
      this.first = first;
    }

    void add(Line line) {
      readable = line.note == null || (line.cancels && readable != null) ? readable : line.note;
      if (line.note != null) {
        named.add(line.note.trade());
      }
      if (cancellation == null && line.cancels) {
        cancellation = line;
      }
      boolean agrees =
          first.note != null && line.note != null && first.note.trade().isSameAs(line.note.trade());
      if (contradiction == null && !line.equals(first) && !agrees) {
        contradiction = line;
      }
    }
  }

  private final Map<String, Group> groups = new HashMap<>();
  private final Map<Row, Line> lines = new HashMap<>();
  private final List<Row> rows;
  private final Function<String, @Nullable TradeNote> saved;

  TradeLines(TradeFile file, Reading reading, Function<String, @Nullable TradeNote> saved) {
    this.saved = saved;
    List<Row> all = file.rows(reading);
    Set<String> trades = new HashSet<>();
    all.stream()
        .filter(row -> !TradeFile.looksLikeATotal(row))
        .forEach(row -> trades.add(keyOf(row)));
    // A cancellation needs only its id, which may have a word such as total in it.
    Predicate<Row> cancelsATrade =
        row ->
            !keyOf(row).isEmpty()
                && row.isCancelled()
                && (trades.contains(keyOf(row)) || saved.apply(keyOf(row)) != null);
    rows = all.stream().filter(cancelsATrade.or(row -> !TradeFile.looksLikeATotal(row))).toList();
    for (Row row : rows) {
      Line line = read(file, row);
      lines.put(row, line);
      groups.computeIfAbsent(keyOf(row), _ -> new Group(line)).add(line);
    }
  }

  List<Row> rows() {
    return rows;
  }

  /** What one of the rows enters. Throws a {@link SheetException} that names it if it is bad. */
  TradeNote entered(Row row) {
    Line line = requireNonNull(lines.get(row));
    Group group = requireNonNull(groups.get(keyOf(row)));
    if (line.equals(group.cancellation)) {
      return cancellation(line, group);
    }
    if (line.note == null) {
      throw new SheetException(line.problem);
    }
    // Even an exact repeat may be a second trade with a mistyped id, so it is not passed over.
    Line other = line.equals(group.first) ? group.contradiction : group.first;
    if (group.cancellation != null) {
      throw shared(row, "is cancelled", group.cancellation);
    } else if (other != null) {
      throw shared(row, "is also", other);
    }
    return line.note;
  }

  /**
   * It needs only its id, if the trade's terms are known from elsewhere. Those of a live line come
   * first, since a cancellation may be written as a reversal.
   */
  private TradeNote cancellation(Line line, Group group) {
    TradeNote terms = group.readable != null ? group.readable : saved.apply(keyOf(line.row));
    if (terms == null) {
      throw new SheetException(line.problem);
    }
    return terms.with(State.CANCELLED, Hash.ZERO, "").stopping(group.named);
  }

  private static SheetException shared(Row row, String how, Line other) {
    String id = Inputs.quoted(row.optional("trade_id"));
    return TradeFile.problem(
        row, "the trade_id " + id + " " + how + " on line " + other.row.line());
  }

  private static Line read(TradeFile file, Row row) {
    try {
      return new Line(row, row.isCancelled(), file.read(row), "");
    } catch (SheetException bad) {
      return new Line(row, row.isCancelled(), null, String.valueOf(bad.getMessage()));
    }
  }

  private static String keyOf(Row row) {
    return Labels.key(row.optional("trade_id"));
  }
}
