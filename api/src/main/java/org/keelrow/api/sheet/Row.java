package org.keelrow.api.sheet;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.BitSet;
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

  /** What the rows of one file share. */
  record Shared(
      Header header, RowKind kind, Ambiguities ambiguities, OtherCells others, Reading reading) {}

  private final long line;
  private final List<String> cells;
  private final List<Section> sections;
  private final Shared file;
  private final Header header;
  private final Ambiguities ambiguities;
  private final BitSet compared = new BitSet(0);
  private final boolean shaped;
  private boolean sound;

  /**
   * @param shaped false if it looks like a caption or a header
   */
  Row(long line, List<String> cells, List<Section> sections, boolean shaped, Shared file) {
    this.line = line;
    this.cells = cells;
    this.sections = sections;
    this.shaped = shaped;
    this.file = file;
    header = file.header;
    ambiguities = file.ambiguities;
  }

  /** Counted from 1, as an editor would. */
  public long line() {
    return line;
  }

  /** A cell as it stands, unchecked. Empty if the file has no such column. */
  public String optional(String column) {
    return cellAt(header.placeOf(column));
  }

  public boolean has(String column) {
    return header.placeOf(column) >= 0;
  }

  public boolean isCancelled() {
    return file.kind.cancelledAt(this) >= 0;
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

  /** A month, a quarter or a year. */
  public Period period(String column) {
    return read(column, text -> ambiguities.period(column, text));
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
   * Refuses the row if a cell that it is not read by says something else, or is not understood.
   * Every reader asks this of each row that it acts on.
   */
  public void mustMean(Meaning meaning) {
    requireSound();
    if (meaning.position() != null) {
      meaning.position().check(this);
    }
    if (meaning.unit() != null) {
      Units.check(this, meaning.unit());
    }
    file.others.check(this, meaning);
  }

  /** Whether it has the shape of a row, and lies under the header that it is read by. */
  public boolean isPlainlyARow() {
    return shaped && fitsHeader() && sections.stream().allMatch(one -> one.otherHeader() == null);
  }

  /** Whether the test holds for each cell that is not empty. */
  public boolean holdsOnly(Predicate<String> test) {
    return cells.stream().allMatch(cell -> Wording.isBlank(cell) || test.test(cell));
  }

  /** Lists the whole row as ignored, by one of its cells. */
  public void leaveOut(String why, String column) {
    file.reading.ignore(why, line, optional(column));
  }

  /**
   * Refuses the row if a cell that states the term does not fit what will be done. A heading such
   * as Size can also mean something else, so a cell that the test cannot read is left to {@link
   * OtherCells}, unless it is under the term's own name or plainly stands in for that column.
   *
   * @param fits takes the {@link Wording#heading} and then the cell
   */
  void mustFit(Term term, Supplier<String> actual, BiPredicate<String, String> fits) {
    for (int place : header.placesOf(term)) {
      boolean plain = term.isPlainlyStated(header.headingAt(place));
      try {
        if (Wording.isBlank(cellAt(place)) || fits.test(header.headingAt(place), cellAt(place))) {
          compared.set(place);
          continue;
        }
      } catch (SheetException unreadable) {
        if (header.nameAt(place).equals(term.column())
            || (optional(term.column()).isEmpty() && plain)) {
          throw problemAt(place, String.valueOf(unreadable.getMessage()));
        }
        continue;
      }
      if (term != Term.LOTS || plain) {
        throw problemAt(place, "does not fit, since this is " + actual.get());
      } else if (!file.kind.isAccepted(place)) {
        throw problemAt(
            place,
            "does not fit, since this is %s; correct the row, or if that column is about something else give --accept-column '%s'"
                .formatted(actual.get(), header.nameAt(place)));
      }
    }
  }

  boolean wasCompared(int place) {
    return compared.get(place);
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
    file.kind.check(this);
    sound = true;
  }
}
