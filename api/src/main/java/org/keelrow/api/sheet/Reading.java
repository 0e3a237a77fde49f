package org.keelrow.api.sheet;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What the user is told about one file, beside its bad rows. It is filled as the rows are read. */
public final class Reading {
  private static final int MOST_GROUPS = 100;
  private static final int MOST_TEXTS = 20;

  /** A column with more different words than this is free text. */
  private static final int MOST_WORDS = 5;

  /** Different texts, each with the first line that has it, and how many cells had others. */
  private static final class Group {
    final Map<String, Long> texts = new LinkedHashMap<>();
    int more;
  }

  private final Map<String, Group> ignored = new LinkedHashMap<>();
  private final Map<String, Set<String>> proposed = new LinkedHashMap<>();
  private final Map<Long, String> titles = new LinkedHashMap<>();

  /** A line for each column or sort of line that had text which was not acted on. */
  public List<String> ignored() {
    List<String> lines = new ArrayList<>();
    ignored.forEach(
        (what, group) ->
            lines.add(
                what
                    + ": "
                    + group.texts.entrySet().stream()
                        .map(
                            one ->
                                "%s (line %d)".formatted(Row.quoted(one.getKey()), one.getValue()))
                        .collect(joining(", "))
                    + (group.more == 0 ? "" : ", and %d more".formatted(group.more))));
    return lines;
  }

  /** The words, each as HEADING=WORD, that would let in the rows that were not understood. */
  public List<String> proposedWords() {
    List<String> pairs = new ArrayList<>();
    proposed.forEach((column, words) -> words.forEach(word -> pairs.add(column + "=" + word)));
    return pairs;
  }

  /** The lines above the header that the user has not accepted, by their numbers. */
  public Map<Long, String> titles() {
    return titles;
  }

  void ignore(String what, long line, String text) {
    String name = ignored.containsKey(what) || ignored.size() < MOST_GROUPS ? what : "others";
    Group group = ignored.computeIfAbsent(name, _ -> new Group());
    if (group.texts.size() < MOST_TEXTS) {
      group.texts.putIfAbsent(text, line);
    } else if (!group.texts.containsKey(text)) {
      group.more++;
    }
  }

  void propose(String column, String word, boolean mayBeAny) {
    if (!proposed.containsKey(column) && proposed.size() >= MOST_GROUPS) {
      return;
    }
    Set<String> words = proposed.computeIfAbsent(column, _ -> new LinkedHashSet<>());
    if (words.size() < MOST_TEXTS) {
      words.add(word);
    }
    if (mayBeAny && (words.contains(OtherCells.ANY) || words.size() > MOST_WORDS)) {
      words.clear();
      words.add(OtherCells.ANY);
    }
  }
}
