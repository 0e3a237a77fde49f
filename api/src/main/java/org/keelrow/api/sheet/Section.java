package org.keelrow.api.sheet;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What the titles, captions and headers around a row have against it.
 *
 * @param doubts each with the texts that raised it, and their lines
 * @param acceptAt the line by which the user can lift them all
 * @param otherHeader the line of a header that differs from the first, or 0
 */
record Section(Map<Doubt, List<String>> doubts, long acceptAt, long otherHeader) {
  static final Section PLAIN = new Section(Map.of(), 0, 0);
  static final int MOST_NAMED = 8;

  Section withCaption(long line, String text, Accepted accepted) {
    if (accepted.lines().contains(line)) {
      return new Section(Map.of(), 0, otherHeader);
    }
    Map<Doubt, List<String>> all = new TreeMap<>(doubts);
    for (Doubt doubt : Doubt.raisedBy(text)) {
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
                        "is %s %s, so it %s"
                            .formatted(
                                side, String.join(" and ", one.getValue()), one.getKey().meaning))
                .collect(joining(", and "))
            + "; correct the file, or give --accept-line %d if that is true of no row %s line %d"
                .formatted(acceptAt, side, acceptAt));
  }
}
