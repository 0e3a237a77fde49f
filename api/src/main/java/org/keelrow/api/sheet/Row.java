package org.keelrow.api.sheet;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.function.Function;

/** One line of a {@link Sheet}. A cell that cannot be read throws a {@link SheetException}. */
public final class Row {
  private static final int LONGEST_QUOTE = 60;

  private final long line;
  private final List<String> cells;
  private final Header header;
  private final Habits habits;

  Row(long line, List<String> cells, Header header, Habits habits) {
    this.line = line;
    this.cells = cells;
    this.header = header;
    this.habits = habits;
  }

  /** Counted from 1, as an editor would. */
  public long line() {
    return line;
  }

  /** The names of the file's columns, in lower case and with underscores for spaces. */
  public List<String> columns() {
    return List.copyOf(header.columns().keySet());
  }

  /** Empty if the cell is, or if the file has no such column. */
  public String optional(String column) {
    Integer index = header.columns().get(column);
    return index == null || index >= cells.size() ? "" : cells.get(index);
  }

  /** A name. One with a character that cannot be seen would silently be another name. */
  public String text(String column) {
    return read(
        column,
        text -> {
          if (text.chars().anyMatch(Character::isISOControl)) {
            throw new SheetException("has a line break or another control character in it");
          }
          return text;
        });
  }

  public BigDecimal number(String column) {
    return read(column, text -> Numbers.parse(text, habits.marks()));
  }

  /** Dollars as cents, times a factor: 1,000 turns a price a tonne into a price a lot. */
  public long cents(String column, int factor) {
    return read(
        column, text -> Numbers.whole(Numbers.parse(text, habits.marks()), 100L * factor, "cents"));
  }

  public LocalDate date(String column) {
    return read(column, text -> Dates.date(text, habits.orders(column)));
  }

  /** An unquoted 1,250 is two cells. That, or a cell left out, shifts all that follow it. */
  public boolean fitsHeader() {
    return cells.size() >= header.named()
        && cells.size() <= header.width()
        && cells.stream().skip(header.named()).allMatch(String::isEmpty);
  }

  /** Reads a cell that must not be empty. The reader's complaint goes on from the quoted cell. */
  public <T> T read(String column, Function<String, T> reader) {
    if (!fitsHeader()) {
      throw new SheetException(
          "line %d has %d cells, and the header names %d"
              .formatted(line, cells.size(), header.named()));
    }
    String text = optional(column);
    if (text.isEmpty()) {
      throw new SheetException("line %d, %s: it is empty".formatted(line, column));
    }
    try {
      return reader.apply(text);
    } catch (SheetException e) {
      String quoted = text.substring(0, Math.min(text.length(), LONGEST_QUOTE));
      throw new SheetException(
          "line %d, %s: '%s' %s".formatted(line, column, quoted, e.getMessage()));
    }
  }
}
