package org.keelrow.drill.run;

/** One driver out of several. Each sends its part of the updates, to contracts of its own. */
public record Share(int index, int drivers) {
  public static final Share ALL = new Share(0, 1);

  /** The first driver does all the rest: opens, closes, fixings, acts and the audit. */
  public boolean leads() {
    return index == 0;
  }
}
