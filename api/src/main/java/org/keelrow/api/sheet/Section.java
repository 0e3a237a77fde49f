package org.keelrow.api.sheet;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the titles, captions and headers around a row have against it.
 *
 * @param doubts each with the texts that raised it, and their lines
 * @param acceptAt the line by which the user can lift them all
 * @param otherHeader a header that differs from the first
 */
record Section(Map<Doubt, List<String>> doubts, long acceptAt, @Nullable OtherHeader otherHeader) {
  /**
   * @param kept the places at which a cell still says the same of the same trade
   * @param movesId whether it has the id's heading in another place
   */
  record OtherHeader(long line, Set<Integer> kept, boolean movesId) {}

  static final Section PLAIN = new Section(Map.of(), 0, null);
  static final int MOST_NAMED = 8;

  /** A line among the rows that is none may say anything of those under it. */
  Section withStray(long line, String text, Accepted accepted) {
    List<Doubt> known = Doubt.raisedBy(text);
    return with(line, text, known.isEmpty() ? List.of(Doubt.UNKNOWN) : known, accepted);
  }

  Section withCaption(long line, String text, Accepted accepted) {
    return with(line, text, Doubt.raisedBy(text), accepted);
  }

  private Section with(long line, String text, List<Doubt> raised, Accepted accepted) {
    if (accepted.lines().contains(line)) {
      return new Section(Map.of(), 0, otherHeader);
    }
    Map<Doubt, List<String>> all = new TreeMap<>(doubts);
    for (Doubt doubt : raised) {
      List<String> texts = new ArrayList<>(all.getOrDefault(doubt, List.of()));
      if (texts.size() <= MOST_NAMED) {
        texts.add(
            texts.size() < MOST_NAMED
                ? "%s on line %d".formatted(Row.quoted(text), line)
                : "more such lines");
      }
      all.put(doubt, texts);
    }
    return new Section(all, line, otherHeader);
  }

  /**
   * @param idAt the place of the column that names a row under the first header
   */
  Section withHeader(long line, List<String> columns, List<String> first, int idAt) {
    Set<Integer> kept =
        IntStream.range(0, Math.min(columns.size(), first.size()))
            .filter(place -> columns.get(place).equals(first.get(place)))
            .boxed()
            .collect(toSet());
    boolean movesId = !kept.contains(idAt) && columns.contains(first.get(idAt));
    var other = new OtherHeader(line, kept.contains(idAt) ? kept : Set.of(), movesId);
    return new Section(doubts, acceptAt, columns.equals(first) ? null : other);
  }

  /** A yes cancels only under its heading, while a word such as void needs none. */
  boolean letsCancel(int place, boolean byWord) {
    return otherHeader == null
        || (byWord ? !otherHeader.movesId : otherHeader.kept.contains(place));
  }

  /** A row that says itself that it is cancelled opens nothing, so no doubt stands in its way. */
  Optional<String> objection(Row row) {
    if (otherHeader != null) {
      return Optional.of(
          "is under another header, on line %d; give it its own file".formatted(otherHeader.line));
    }
    if (doubts.isEmpty() || row.isCancelled()) {
      return Optional.empty();
    }
    String side = acceptAt < row.line() ? "under" : "above";
    return Optional.of(
        doubts.entrySet().stream()
                .map(
                    one ->
                        "is %s %s, so it %s"
                            .formatted(
                                side, String.join(" and ", one.getValue()), one.getKey().meaning))
                .collect(joining(", and "))
            + "; correct the file, or give --accept-line %d if that is true of no row %s line %d"
                .formatted(acceptAt, side, acceptAt));
  }
}
