package org.keelrow.rules;

import java.util.Locale;

/** What one lot of a freight forward is. Only ever appended to. */
public enum LotUnit {
  /** One day of a time charter. */
  DAY(1),
  /** A thousand tonnes of cargo, quoted by the tonne. */
  TONNE(1000),
  /** One forty-foot container. */
  CONTAINER(1);

  private final int perLot;

  LotUnit(int perLot) {
    this.perLot = perLot;
  }

  /** Its name in a fixing. */
  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** A desk's quote times this is the price of a lot. */
  public int perLot() {
    return perLot;
  }
}
