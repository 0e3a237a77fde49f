package org.keelrow.api.sheet;

import static java.util.stream.Collectors.joining;
import static org.keelrow.api.sheet.Wording.like;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The one check of the cells that a row is not read by, in every kind of file. Each must agree with
 * its row, or be of a sort that cannot matter, or have been accepted by the user. The last two are
 * listed as ignored. A gap in any list here stops a row, and never lets one in. See
 * journal/file-cells.md.
 */
final class OtherCells {
  /** As an accepted word, it stands for all that the reader does not know in its column. */
  static final String ANY = "*";

  private static final int MOST_ACCEPTED_WORDS = 1000;
  private static final int LONGEST_WORDS = 60;

  /** The headings of names and codes, which say nothing of a row's terms. */
  static final Predicate<String> OF_NAMES =
      like(
          "(broker|trader|desk|region|vessel|user|exchange|venue)(name|id|code|ref)?|id|uti"
              + "|(brokerage|commission|fee|reporting)(ccy|currency)");

  private static final Predicate<String> OF_FIGURES =
      like(
          "(prev(ious)?|prior)(settle(ment)?|close|price)?|(net)?(change|chg)|high|low|bid|ask|offer"
              + "|openinterest|oi|volume|brokerage|commission|fees?|version");
  private static final Predicate<String> OF_TIMES =
      like("(trade|deal|entry|booking|execution)(date|time)|(created|updated)(at|on)?|timestamp");
  private static final Predicate<String> FIGURE = like("[-+−(]?\\$?\\d[\\d.,'’\\h]*+%?\\)?");

  private static final Predicate<String> OF_REMARKS =
      like("(broker|trader|trade|deal|desk)?(comment|note|remark|memo|description|confirmation)s?");
  private static final Predicate<String> SAYS_NOTHING = like("n a|none");

  /**
   * As a remark, it says only that the trade is done, and how. Elsewhere it may be an unwind that
   * is.
   */
  private static final Predicate<String> SAYS_DONE =
      like(
          "ok|(agreed|checked|confirmed|done|traded|executed|booked)"
              + "( (by|via|on) (phone|voice|e ?mail|chat|screen|broker))?");

  /**
   * @param term what its heading says that it states
   * @param closed whether each of its words must be known or accepted by itself
   */
  private record Column(
      int place,
      String name,
      String heading,
      Term term,
      boolean read,
      boolean closed,
      boolean accepted,
      Set<String> words) {}

  private final List<Column> columns = new ArrayList<>();
  private final RowKind kind;
  private final Ambiguities ambiguities;
  private final Set<Long> acceptedLines;
  private final Reading reading;

  OtherCells(
      Header header,
      Layout layout,
      Accepted accepted,
      RowKind kind,
      Ambiguities ambiguities,
      Reading reading) {
    this.kind = kind;
    this.ambiguities = ambiguities;
    this.reading = reading;
    acceptedLines = accepted.lines();
    SetMultimap<String, String> words = byHeading(accepted.words());
    Set<Integer> whole = Set.copyOf(header.placesCalled(accepted.columns()));
    for (int place = 0; place < header.named(); place++) {
      String name = header.nameAt(place);
      Term term = Term.under(header.headingAt(place));
      boolean read = layout.reads(name);
      // A file of prices is read by its months only for a strip.
      if (!read || (term == Term.MONTH && layout.optional().contains(name))) {
        columns.add(
            new Column(
                place,
                name,
                header.headingAt(place),
                term,
                read,
                kind.isClosed(place) || term == Term.MONTH,
                !read && whole.contains(place) && !kind.isClosed(place),
                words.get(Sheet.columnName(name))));
      }
    }
  }

  private static SetMultimap<String, String> byHeading(Set<String> accepted) {
    if (accepted.size() > MOST_ACCEPTED_WORDS) {
      throw new SheetException("over 1,000 words are accepted");
    }
    SetMultimap<String, String> byHeading = HashMultimap.create();
    for (String pair : accepted) {
      int sign = pair.lastIndexOf('=');
      if (sign < 0) {
        throw new SheetException(
            "the accepted word %s is not in the form HEADING=WORD".formatted(Row.quoted(pair)));
      }
      String word = pair.substring(sign + 1).strip();
      byHeading.put(
          Sheet.columnName(pair.substring(0, sign).strip()),
          word.equals(ANY) ? ANY : Wording.words(word));
    }
    return byHeading;
  }

  /** Throws a {@link SheetException} unless the row can mean nothing else. */
  void check(Row row, Meaning meaning) {
    List<Column> ignored = new ArrayList<>();
    List<Column> unknown = new ArrayList<>();
    for (Column column : columns) {
      String cell = row.cellAt(column.place);
      if (Wording.isBlank(cell) || row.wasCompared(column.place)) {
        continue;
      }
      Fit fit = column.accepted ? Fit.UNKNOWN : fit(row, column, cell, meaning);
      if (fit == Fit.DIFFERS || (fit == Fit.UNKNOWN && column.read)) {
        throw differs(row, column, meaning);
      } else if (fit == Fit.UNKNOWN && !kind.isUsual(column.place, cell)) {
        (mayIgnore(row, column, cell) ? ignored : unknown).add(column);
      }
    }
    if (!unknown.isEmpty()) {
      throw notUnderstood(row, unknown, meaning);
    }
    ignored.forEach(column -> reading.ignore(column.name, row.line(), row.cellAt(column.place)));
  }

  private Fit fit(Row row, Column column, String cell, Meaning meaning) {
    if (column.term == Term.INDEX && !meaning.index().isEmpty()) {
      return Fit.of(Fit.isName(cell, meaning.index()));
    } else if (column.term == Term.COUNTERPARTY && !meaning.counterparty().isEmpty()) {
      return Fit.of(Fit.isName(cell, meaning.counterparty()));
    } else if (OF_NAMES.test(column.heading) || isFigure(column, cell)) {
      return Fit.UNKNOWN;
    } else if (column.term == Term.MONTH) {
      var month = Dates.bareMonth(cell).filter(_ -> !column.heading.endsWith("tenor"));
      if (month.isPresent()) {
        return Fit.ofMonth(month.get(), meaning);
      }
      try {
        return Fit.ofPeriod(ambiguities.period(column.name, cell), meaning);
      } catch (SheetException somethingElse) {
        // It may still be a length, or the period's last day.
      }
    }
    List<LocalDate> dates = ambiguities.possibleDates(cell);
    return Fit.of(row, column.heading, cell, dates, meaning);
  }

  private static boolean isFigure(Column column, String cell) {
    return OF_FIGURES.test(column.heading) && FIGURE.test(cell);
  }

  private boolean mayIgnore(Row row, Column column, String cell) {
    String words = Wording.words(cell);
    if (column.accepted || column.words.contains(words)) {
      return true;
    }
    return !column.closed
        && (column.words.contains(ANY)
            || acceptedLines.contains(row.line())
            || OF_NAMES.test(column.heading)
            || isFigure(column, cell)
            || (OF_TIMES.test(column.heading) && Dates.isDateOrTime(cell))
            || (cell.length() <= LONGEST_WORDS
                && !cell.contains("?")
                && (SAYS_NOTHING.test(words)
                    || (OF_REMARKS.test(column.heading) && SAYS_DONE.test(words)))));
  }

  private SheetException differs(Row row, Column column, Meaning meaning) {
    return row.problemAt(
        column.place,
        "does not fit, since this is %s; correct the row%s"
            .formatted(
                meaning,
                column.read || kind.isClosed(column.place)
                    ? ""
                    : ", or if that column is about something else give --accept-column '%s'"
                        .formatted(column.name)));
  }

  private SheetException notUnderstood(Row row, List<Column> unknown, Meaning meaning) {
    List<String> options = new ArrayList<>();
    for (Column column : unknown) {
      String cell = row.cellAt(column.place);
      // Tomorrow's figure, code or sentence will be another.
      boolean varies = cell.length() > LONGEST_WORDS || cell.chars().anyMatch(Character::isDigit);
      String word = varies && !column.closed ? ANY : Wording.words(cell);
      reading.propose(column.name, word, !column.closed);
      options.add("--accept-word '%s=%s'".formatted(column.name, word));
    }
    String others =
        unknown.stream()
            .skip(1)
            .limit(Section.MOST_NAMED)
            .map(
                one ->
                    ", nor is %s under %s".formatted(Row.quoted(row.cellAt(one.place)), one.name))
            .collect(joining());
    return row.problemAt(
        unknown.getFirst().place,
        "is not understood%s. The rest of the row says that this is %s; if that is right, give %s"
            .formatted(
                others,
                meaning,
                options.stream().limit(Section.MOST_NAMED + 1).collect(joining(" "))));
  }
}
