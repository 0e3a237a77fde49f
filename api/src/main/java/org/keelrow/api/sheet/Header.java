package org.keelrow.api.sheet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The line of a {@link Sheet} that names its columns. */
final class Header {
  private final List<String> names;
  private final List<String> headings;
  private final Map<String, Integer> places = new HashMap<>();
  private final Map<Term, List<Integer>> terms = new EnumMap<>(Term.class);
  private final int named;

  /** Throws a {@link SheetException} unless it is clear where each column of the layout is. */
  Header(List<String> names, Layout layout) {
    this.names = names;
    for (int place = 0; place < names.size(); place++) {
      String name = names.get(place);
      if (!name.isEmpty() && places.put(name, place) != null && layout.reads(name)) {
        throw new SheetException("the header has two columns called " + name);
      }
    }
    List<String> missing =
        layout.required().stream().filter(name -> !places.containsKey(name)).toList();
    if (!missing.isEmpty()) {
      throw new SheetException("the header has no column " + String.join(", ", missing));
    }
    named = Collections.max(places.values()) + 1;
    headings = names.stream().map(Wording::heading).toList();
  }

  /** How many cells there are up to the last name. */
  int named() {
    return named;
  }

  int width() {
    return names.size();
  }

  /** Negative if there is no such column. */
  int placeOf(String name) {
    return places.getOrDefault(name, -1);
  }

  String nameAt(int place) {
    return names.get(place).isEmpty() ? "column " + (place + 1) : names.get(place);
  }

  /** Throws a {@link SheetException} for a heading that no column has. */
  List<Integer> placesCalled(Set<String> wanted) {
    Map<String, List<Integer>> all =
        IntStream.range(0, named)
            .boxed()
            .collect(Collectors.groupingBy(place -> Sheet.columnName(nameAt(place))));
    List<Integer> found = new ArrayList<>();
    for (String name : wanted.stream().map(Sheet::columnName).distinct().toList()) {
      List<Integer> some = all.get(name);
      if (some == null) {
        throw new SheetException(
            "the header has no column %s to accept".formatted(Row.quoted(name)));
      }
      found.addAll(some);
    }
    return found;
  }

  String headingAt(int place) {
    return headings.get(place);
  }

  /** The columns with such a {@link Wording#heading}. */
  List<Integer> placesOf(Predicate<String> heading) {
    return IntStream.range(0, named)
        .filter(place -> heading.test(headings.get(place)))
        .boxed()
        .toList();
  }

  List<Integer> placesOf(Term term) {
    return terms.computeIfAbsent(term, _ -> placesOf(term.headings));
  }
}
