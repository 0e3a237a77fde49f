package org.keelrow.drill.market;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.keelrow.drill.scenario.Scenario;

/**
 * Draws ends and paths by the scenario's skews. A trader banks with two hubs, or three if it is
 * among the busiest fifth, and its paths start or end at one of those.
 */
final class PathPicker {
  static final int NO_HUB = -1;
  private static final int TRIES = 200;

  private final Roster roster;
  private final List<Integer> lengths;
  private final Zipf hubSkew;
  private final Zipf traderSkew;
  private final List<List<Integer>> banks = new ArrayList<>();

  /** Two traders and the hubs between them. */
  record Way(int first, int second, List<Integer> hubs) {}

  PathPicker(Scenario scenario, Roster roster) {
    this.roster = roster;
    this.lengths = scenario.network().hubsPerPath();
    this.hubSkew = new Zipf(scenario.network().hubSkew());
    this.traderSkew = new Zipf(scenario.network().traderSkew());
    SplittableRandom random = scenario.random("banks");
    for (int trader = 0; trader < roster.traders(); trader++) {
      List<Integer> own = new ArrayList<>();
      while (own.size() < Math.min(roster.hubs(), trader < roster.traders() / 5 ? 3 : 2)) {
        own.add(anotherHub(random, own, NO_HUB));
      }
      banks.add(List.copyOf(own));
    }
  }

  List<Integer> banksOf(int account) {
    return banks.get(account - roster.hubs());
  }

  /** A way that crosses one hub and avoids another; either may be {@link #NO_HUB}. */
  Way draw(SplittableRandom random, int through, int avoid) {
    int length = length(random);
    for (int tries = 1; ; tries++) {
      int first = traderSkew.draw(random, roster.traders());
      int second = counterparty(random, first);
      Way way = between(random, roster.trader(first), roster.trader(second), length);
      if (way != null
          && !way.hubs().contains(avoid)
          && (through == NO_HUB || way.hubs().contains(through))) {
        return way;
      }
      if (tries == TRIES) {
        return new Way(
            roster.trader(first), roster.trader(second), forced(random, length, through, avoid));
      }
    }
  }

  int length(SplittableRandom random) {
    return lengths.get(random.nextInt(lengths.size()));
  }

  /**
   * A way from a bank of one to a bank of the other, unless the two drawn do not fit the length.
   */
  @Nullable Way between(SplittableRandom random, int first, int second, int length) {
    Integer entry = pick(random, banksOf(first));
    Integer exit = pick(random, banksOf(second));
    if (entry.equals(exit) != (length == 1)) {
      return null;
    }
    List<Integer> hubs = new ArrayList<>(length == 1 ? List.of(entry) : List.of(entry, exit));
    while (hubs.size() < length) {
      hubs.add(hubs.size() - 1, anotherHub(random, hubs, NO_HUB));
    }
    return new Way(first, second, List.copyOf(hubs));
  }

  /**
   * One end is an even-numbered trader and the other odd. No process hosts both kinds, so the ends
   * are apart on any number of processes, and the book depends on the seed alone.
   */
  private int counterparty(SplittableRandom random, int first) {
    while (true) {
      int second = traderSkew.draw(random, roster.traders());
      if ((first + second) % 2 == 1) {
        return second;
      }
    }
  }

  /** Ignores where the ends bank, for a demand that chance does not meet. They get a channel. */
  private List<Integer> forced(SplittableRandom random, int length, int through, int avoid) {
    List<Integer> hubs = new ArrayList<>(through == NO_HUB ? List.of() : List.of(through));
    while (hubs.size() < length) {
      hubs.add(random.nextInt(hubs.size() + 1), anotherHub(random, hubs, avoid));
    }
    return List.copyOf(hubs);
  }

  private int anotherHub(SplittableRandom random, List<Integer> taken, int avoid) {
    int hub = hubSkew.draw(random, roster.hubs());
    for (int tries = 1; hub == avoid || taken.contains(hub); tries++) {
      hub = tries < TRIES ? hubSkew.draw(random, roster.hubs()) : (hub + 1) % roster.hubs();
    }
    return hub;
  }

  private static Integer pick(SplittableRandom random, List<Integer> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
