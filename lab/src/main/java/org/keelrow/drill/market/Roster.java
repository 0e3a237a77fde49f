package org.keelrow.drill.market;

import org.keelrow.drill.scenario.Act;
import org.keelrow.drill.scenario.Scenario;

/**
 * Who has which ledger account. Hub N has account N; then come the traders, the publisher of the
 * indexes, and the strangers that send spam. The strangers have no node.
 */
public record Roster(int hubs, int traders, int strangers) {
  private static final int SPAMMERS = 64;

  static Roster of(Scenario scenario) {
    return new Roster(
        scenario.network().hubs(),
        scenario.network().traders(),
        scenario.has(Act.Kind.SPAM) ? SPAMMERS : 0);
  }

  public int trader(int number) {
    return hubs + number;
  }

  public int publisher() {
    return parties();
  }

  public int stranger(int number) {
    return publisher() + 1 + number;
  }

  /** How many hubs and traders there are: they have the accounts below this. */
  public int parties() {
    return hubs + traders;
  }

  public int accounts() {
    return stranger(strangers);
  }

  public boolean isHub(int account) {
    return account < hubs;
  }

  public String name(int account) {
    if (account < parties()) {
      return isHub(account) ? "hub-" + account : "trader-" + (account - hubs);
    }
    return account == publisher() ? "publisher" : "stranger-" + (account - stranger(0));
  }
}
