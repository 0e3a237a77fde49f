package org.keelrow.api.sheet;

import java.util.Locale;

/** Something that a row can state, under its own name or another. See {@link Row#mustFit}. */
public enum Term {
  SIDE(
      "(trade|our)?(side|direction)|buy(or)?sell|bs|longshort|(trade|deal|transaction)?(action|type)"),
  LOTS(
      "(no|number|total|open)?(of)?(lots?|quantity|qty|volume|size)((in)?("
          + SizeUnit.ANY
          + "))?|tonnes"),
  SIZE_UNIT("(quantity|qty|volume|size)(units?|uom)"),
  UNIT("(price|quote|quantity)?(units?|uom)|unitofmeasure"),
  MONTH("(contract|delivery|settlement|pricing)?(month|period|tenor)"),
  INDEX("index"),
  COUNTERPARTY("counterparty|cpty");

  final String headings;

  Term(String headings) {
    this.headings = headings;
  }

  String column() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Whether a cell under one of its headings can be about nothing else. */
  boolean isPlainlyStated(String heading, String cell) {
    return switch (this) {
      case LOTS -> !heading.endsWith("size") && !heading.endsWith("volume");
      case UNIT -> !heading.equals("units") && !heading.startsWith("quantity");
      case MONTH -> cell.chars().anyMatch(Character::isDigit);
      case SIDE, SIZE_UNIT, INDEX, COUNTERPARTY -> false;
    };
  }
}
