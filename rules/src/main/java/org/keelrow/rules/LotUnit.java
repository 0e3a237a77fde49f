package org.keelrow.rules;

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

  /** A desk's quote times this is the price of a whole lot. */
  public int perLot() {
    return perLot;
  }
}
