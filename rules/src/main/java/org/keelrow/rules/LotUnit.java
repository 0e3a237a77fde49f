package org.keelrow.rules;

import java.math.BigDecimal;

/** What one lot of a freight forward is. Only ever appended to. */
public enum LotUnit {
  /** One day of a time charter. */
  DAY("day", 1),
  /** A thousand tonnes of cargo, quoted by the tonne. */
  TONNE("tonne", 1000),
  /** One forty-foot container. */
  CONTAINER("container", 1),
  /** Half a day of a time charter, quoted by the day. Not in {@code forward.1}. */
  HALF_DAY("day", 1);

  private final String word;
  private final int perLot;

  LotUnit(String word, int perLot) {
    this.word = word;
    this.perLot = perLot;
  }

  /** Its name in a fixing. */
  public String word() {
    return word;
  }

  /** How many of its lots make the whole lot for which an index is posted. */
  public int parts() {
    return this == HALF_DAY ? 2 : 1;
  }

  /** A lot's price as a desk quotes it, such as "$24.55 a tonne". */
  String quote(long cents) {
    BigDecimal dollars = BigDecimal.valueOf(cents * parts(), 2).divide(BigDecimal.valueOf(perLot));
    return "$" + dollars.toPlainString() + " a " + word;
  }

  /** So many lots as a desk counts them, which makes fifteen half days 7.5. */
  String size(long lots) {
    return BigDecimal.valueOf(lots).divide(BigDecimal.valueOf(parts())).toPlainString();
  }

  /** A desk's quote times this is the price of a whole lot. */
  public int perLot() {
    return perLot;
  }
}
