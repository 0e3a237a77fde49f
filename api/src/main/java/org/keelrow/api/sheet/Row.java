package org.keelrow.api.sheet;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * One line of a {@link Sheet}. Reading a cell throws a {@link SheetException} if that cell is
 * wrong, or if another says that the row must not be acted on.
 */
public final class Row {
  private static final int LONGEST_QUOTE = 60;

  /** A cell, with the name of its column. */
  public record Cell(String column, String text) {}

  private final long line;
  private final List<String> cells;
  private final Header header;
  private final List<Section> sections;
  private final RowKind kind;
  private final Ambiguities ambiguities;
  private boolean sound;

  Row(
      long line,
      List<String> cells,
      Header header,
      List<Section> sections,
      RowKind kind,
      Ambiguities ambiguities) {
    this.line = line;
    this.cells = cells;
    this.header = header;
    this.sections = sections;
    this.kind = kind;
    this.ambiguities = ambiguities;
  }

  /** Counted from 1, as an editor would. */
  public long line() {
    return line;
  }

  /** A cell as it stands, unchecked. Empty if the file has no such column. */
  public String optional(String column) {
    return cellAt(header.placeOf(column));
  }

  public boolean isCancelled() {
    return kind.cancelledAt(this) >= 0;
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

  /** The size in one of its cells, without the minus that a sale may have. */
  public BigDecimal size(String text) {
    return ambiguities.number(Numbers.unsigned(text), false);
  }

  /** Dollars as cents, times a factor: 1,000 turns a price a tonne into a price a lot. */
  public long cents(String column, int factor) {
    return read(
        column,
        text -> Numbers.whole(ambiguities.number(text, factor > 1), 100L * factor, "cents"));
  }

  /** The date of something that has happened, or soon will. */
  public LocalDate date(String column, LocalDate today) {
    return read(column, text -> ambiguities.date(column, text, today));
  }

  /** An unquoted 1,250 is two cells. That, or a cell left out, shifts all that follow it. */
  public boolean fitsHeader() {
    return cells.size() >= header.named()
        && cells.size() <= header.width()
        && cells.subList(header.named(), cells.size()).stream().allMatch(String::isEmpty);
  }

  /** Reads a cell that must not be empty. The reader's complaint goes on from the quoted cell. */
  public <T> T read(String column, Function<String, T> reader) {
    requireSound();
    String text = optional(column);
    if (text.isEmpty()) {
      throw new SheetException("line %d, %s: it is empty".formatted(line, column));
    }
    try {
      return reader.apply(text);
    } catch (SheetException e) {
      throw problemAt(header.placeOf(column), String.valueOf(e.getMessage()));
    }
  }

  /**
   * Refuses the row if any cell that states the term does not fit what will be done. A heading such
   * as Size can also mean something else, so a cell that the test cannot read is refused only under
   * the term's own name, or where it plainly stands in for that column.
   */
  public void mustFit(Term term, Supplier<String> actual, Predicate<String> fits) {
    mustFitUnder(term, actual, (_, cell) -> fits.test(cell));
  }

  /** The same, for a test that takes the {@link Wording#heading} and then the cell. */
  void mustFitUnder(Term term, Supplier<String> actual, BiPredicate<String, String> fits) {
    for (int place : header.placesOf(term)) {
      try {
        if (Wording.isBlank(cellAt(place)) || fits.test(header.headingAt(place), cellAt(place))) {
          continue;
        }
      } catch (SheetException unreadable) {
        if (header.nameAt(place).equals(term.column())
            || (optional(term.column()).isEmpty()
                && term.isPlainlyStated(header.headingAt(place), cellAt(place)))) {
          throw problemAt(place, String.valueOf(unreadable.getMessage()));
        }
        continue;
      }
      if (term == Term.LOTS && !term.isPlainlyStated(header.headingAt(place), cellAt(place))) {
        doubt(place, actual);
      } else {
        throw problemAt(place, "does not fit, since this is " + actual.get());
      }
    }
  }

  /**
   * Puts the row in doubt if a cell that it is not read by, under any heading, is about something
   * other than what will be done.
   */
  public void mustNotName(Supplier<String> actual, Predicate<String> isAnother) {
    for (int place : kind.freePlaces()) {
      if (!cellAt(place).isEmpty() && isAnother.test(cellAt(place))) {
        doubt(place, actual);
      }
    }
  }

  /** The cells that nothing reads or checks, in columns that the user has not accepted. */
  public List<Cell> unknownCells() {
    return kind.unknownPlaces().stream()
        .filter(place -> !Wording.isBlank(cellAt(place)))
        .map(place -> new Cell(header.nameAt(place), cellAt(place)))
        .toList();
  }

  /** The dates that a cell under any heading could be. Most cells can be none. */
  public List<LocalDate> possibleDates(String cell) {
    return ambiguities.possibleDates(cell);
  }

  private void doubt(int place, Supplier<String> actual) {
    if (!kind.isHarmless(place)) {
      throw problemAt(
          place,
          "does not fit, since this is %s; correct the row, or if that column is about something else give --accept-column '%s'"
              .formatted(actual.get(), header.nameAt(place)));
    }
  }

  /** The first cell that states the term, or nothing. */
  String stated(Term term) {
    return header.placesOf(term).stream()
        .map(this::cellAt)
        .filter(cell -> !Wording.isBlank(cell))
        .findFirst()
        .orElse("");
  }

  /** Under a second header, a place may be another column's. */
  boolean mayCancelAt(int place) {
    boolean byWord = Wording.SAYS_DEAD.test(Wording.words(cellAt(place)));
    return sections.stream().allMatch(section -> section.letsCancel(place, byWord));
  }

  String cellAt(int place) {
    return place < 0 || place >= cells.size() ? "" : cells.get(place);
  }

  SheetException problemAt(int place, String complaint) {
    return new SheetException(
        "line %d, %s: %s %s"
            .formatted(line, header.nameAt(place), quoted(cellAt(place)), complaint));
  }

  public static String quoted(String cell) {
    return "'" + cell.substring(0, Math.min(cell.length(), LONGEST_QUOTE)) + "'";
  }

  private void requireSound() {
    if (sound) {
      return;
    }
    if (!fitsHeader()) {
      throw new SheetException(
          "line %d has %d cells, and the header names %d"
              .formatted(line, cells.size(), header.named()));
    }
    for (Section section : sections) {
      Optional<String> objection = section.objection(this);
      if (objection.isPresent()) {
        throw new SheetException("line %d %s".formatted(line, objection.get()));
      }
    }
    kind.check(this);
    sound = true;
  }
}
