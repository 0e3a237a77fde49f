package org.keelrow.api.sheet;

import static java.util.stream.Collectors.joining;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What the titles, captions and headers around a row have against it.
 *
 * @param doubts each with the text that raised it, and its line
 * @param acceptAt the line by which the user can lift them all
 * @param otherHeader the line of a header that differs from the first, or 0
 */
record Section(Map<Doubt, String> doubts, long acceptAt, long otherHeader) {
  static final Section PLAIN = new Section(Map.of(), 0, 0);

  Section withCaption(long line, String text, Accepted accepted) {
    if (accepted.lines().contains(line)) {
      return new Section(Map.of(), 0, otherHeader);
    }
    Map<Doubt, String> all = new TreeMap<>(doubts);
    for (Doubt doubt : Doubt.raisedBy(text)) {
      all.put(doubt, "%s on line %d".formatted(Row.quoted(text), line));
    }
    return new Section(all, line, otherHeader);
  }

  Section withHeader(long line, boolean likeTheFirst) {
    return new Section(doubts, acceptAt, likeTheFirst ? 0 : line);
  }

  /** A row that says itself that it is cancelled opens nothing, so no doubt stands in its way. */
  Optional<String> objection(Row row) {
    if (otherHeader != 0) {
      return Optional.of(
          "is under another header, on line %d; give it its own file".formatted(otherHeader));
    }
    if (doubts.isEmpty() || row.isCancelled()) {
      return Optional.empty();
    }
    String side = acceptAt < row.line() ? "under" : "above";
    return Optional.of(
        doubts.entrySet().stream()
                .map(
                    one ->
                        "is %s %s, so it %s".formatted(side, one.getValue(), one.getKey().meaning))
                .collect(joining(", and "))
            + "; correct the file, or give --accept-line %d if that is true of no row %s line %d"
                .formatted(acceptAt, side, acceptAt));
  }
}
