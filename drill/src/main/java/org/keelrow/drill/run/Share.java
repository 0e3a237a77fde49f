package org.keelrow.drill.run;

import org.keelrow.drill.market.Deal;

/** The part of a scenario's contracts and traffic that one driver, out of several, looks after. */
public record Share(int index, int drivers) {
  public static final Share ALL = new Share(0, 1);

  public boolean holds(Deal deal) {
    return deal.number() % drivers == index;
  }

  /** The first driver does what only one may: it publishes fixings and closes channels. */
  public boolean leads() {
    return index == 0;
  }
}
