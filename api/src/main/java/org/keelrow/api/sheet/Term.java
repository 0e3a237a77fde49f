package org.keelrow.api.sheet;

import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Something that a row can state, under its own name or another. */
enum Term {
  SIDE(
      "(trade|our)?(side|direction)|buy(or)?sell|bs|longshort|(trade|deal|transaction|txn|order)?(action|(action)?type)"),
  LOTS(
      "(no|number|total|open)?(of)?(lots?|quantity|qty|volume|size)((in)?("
          + SizeUnit.ANY
          + "))?|tonnes"),
  SIZE_UNIT("(quantity|qty|volume|size)(units?|uom)"),
  UNIT("(price|quote|quantity)?(units?|uom)|unitofmeasure"),
  MONTH("(contract|delivery|settlement|pricing)?(month|period|tenor)"),
  INDEX("index|route|underlying"),
  COUNTERPARTY("counterparty|cpty"),
  /** What any other heading states. */
  OTHER(".*");

  @SuppressWarnings("ImmutableEnumChecker") // It holds only a pattern.
  final Predicate<String> headings;

  Term(String headings) {
    this.headings = Wording.like(headings);
  }

  static Term under(String heading) {
    return Stream.of(values())
        .filter(term -> term.headings.test(heading))
        .findFirst()
        .orElseThrow();
  }

  String column() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Whether a cell under one of its headings can be about nothing else. */
  boolean isPlainlyStated(String heading) {
    return switch (this) {
      case LOTS -> !heading.endsWith("size") && !heading.endsWith("volume");
      case UNIT -> !heading.equals("units") && !heading.startsWith("quantity");
      default -> false;
    };
  }
}
