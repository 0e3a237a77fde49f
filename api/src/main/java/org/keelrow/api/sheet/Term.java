package org.keelrow.api.sheet;

/** Something that a row can state, under its own name or another. See {@link Row#mustFit}. */
public enum Term {
  SIDE(
      "(trade|our)?(side|direction)|buy(or)?sell|bs|longshort|(trade|deal|transaction)?(action|type)"),
  LOTS("(no|number|total|open)?(of)?(lots?|quantity|qty|volume|size)(lots|days|mt|tonnes)?"),
  UNIT("(price|quote|quantity)?(units?|uom)|unitofmeasure"),
  MONTH("(contract|delivery|settlement|pricing)?(month|period|tenor)"),
  INDEX("index"),
  COUNTERPARTY("counterparty|cpty");

  final String headings;

  Term(String headings) {
    this.headings = headings;
  }
}
