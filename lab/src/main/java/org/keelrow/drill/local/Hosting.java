package org.keelrow.drill.local;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.deploy.Resources;
import org.keelrow.drill.market.Market;
import org.keelrow.drill.market.SitePlan;
import org.keelrow.drill.scenario.Scenario;

/**
 * Which process hosts which party, and what each process may use. A hub that the scenario names has
 * a process to itself, and so has a trader with a machine of its own. The other hubs are spread by
 * load. The other traders are dealt out over an even number of processes, which keeps the two ends
 * of every contract apart. With several sites, a {@link SitePlan} says who hosts whom.
 */
final class Hosting {
  // Each process pays for its own group commits, connections and compiling, so few are cheaper.
  private static final int MOST_TRADER_PROCESSES = 4;
  private static final int MOST_SHARED_HUB_PROCESSES = 3;

  /** Left for the keepers, the ledger and the driver. */
  private static final int SPARE_CORES = 2;

  /** An open, close or re-route costs about as much as this many updates. */
  private static final int UPDATES_AN_OPEN = 10;

  private static final int UPDATES_A_PROCESS = 2_500;
  private static final int CONTRACTS_A_PROCESS = 40_000;

  /** Below this size, the optimising compiler costs more than it saves. */
  private static final double LIGHT = 0.3;

  /** Room in the old generation for what an exit leaves there, and as much again. */
  private static final int LEASES_AN_EXIT_MB = 350;

  private static final int MOST_EXIT_MB = 600;

  private final Market market;
  private final int cores;
  private final @Nullable SitePlan sites;

  /** How many processes the scenario can keep busy. */
  private final double size;

  private final List<String> hosts = new ArrayList<>();
  private final Map<String, Long> contracts = new LinkedHashMap<>();

  Hosting(Market market, int cores) {
    this.market = market;
    this.cores = cores;
    this.sites = market.scenario().network().sites() > 1 ? new SitePlan(market.scenario()) : null;
    double busiest = market.scenario().phases().stream().mapToDouble(Hosting::work).max().orElse(0);
    this.size =
        Math.max(busiest / UPDATES_A_PROCESS, (double) market.deals().size() / CONTRACTS_A_PROCESS);
    placeHubs();
    placeTraders();
  }

  /** Null with one site. */
  @Nullable SitePlan sites() {
    return sites;
  }

  /** The names of the hub and trader processes. */
  List<String> nodes() {
    return List.copyOf(contracts.keySet());
  }

  /** By account, the process of each hub, each trader and the publisher. */
  List<String> hosts() {
    return hosts;
  }

  static boolean hasTraders(String process) {
    return process.startsWith("trader");
  }

  Resources replica() {
    // A replica keeps every lease that is handed off, and one hub may have most of them.
    return resources(Math.min(cores, 8), 512 + Math.min(2560, market.deals().size() / 150))
        .sparing();
  }

  Resources keeper() {
    return resources(Math.min(cores, 4), 768);
  }

  Resources node(String name) {
    long held = contracts.getOrDefault(name, 0L);
    // The traders do nearly all of an update's work, however few processes they have.
    int sharers = hasTraders(name) ? traderProcesses() : MOST_TRADER_PROCESSES;
    int most = Math.max(cores / 4, (cores - SPARE_CORES) / sharers);
    int threads = Math.clamp(Math.min(most, (int) (2 * size / sharers)), 1, 8);
    if (threads == 1) {
      return resources(threads, 896 + (int) (held / 1000));
    }
    int baseMb = 1280 + (int) Math.min(MOST_EXIT_MB, held / LEASES_AN_EXIT_MB);
    // An update waits for its two traders and their keepers, and for no hub.
    return hasTraders(name)
        ? Resources.busyNode(threads, baseMb + (int) (held / 800))
        : Resources.busyNode(threads, baseMb + (int) (held / 3000)).givingWay();
  }

  private Resources resources(int threads, int heapMb) {
    return size < LIGHT ? Resources.LIGHT : Resources.of(threads, heapMb);
  }

  private static double work(Scenario.Phase phase) {
    return phase.updates()
        + UPDATES_AN_OPEN
            * (phase.opens()
                + phase.closes()
                + phase.handOffs()
                + phase.reroutes()
                + phase.resizes());
  }

  private void placeHubs() {
    Set<Integer> named = market.scenario().namedHubs();
    int wanted =
        Math.clamp(Math.min(cores / 4, 2 + (int) (size / 2)), 1, MOST_SHARED_HUB_PROCESSES);
    List<String> shared = IntStream.range(0, wanted).mapToObj(i -> "hubs-" + i).toList();
    // The busiest hubs come first, so each going to the least loaded process evens them out.
    Comparator<String> byLoad = Comparator.comparingLong(name -> contracts.getOrDefault(name, -1L));
    for (int hub = 0; hub < market.roster().hubs(); hub++) {
      if (sites != null) {
        host(sites.hostOfHub(hub));
      } else {
        host(named.contains(hub) ? "hub-" + hub : Collections.min(shared, byLoad));
      }
    }
  }

  private int traderProcesses() {
    if (sites != null) {
      return sites.traderProcesses();
    } else if (!market.scenario().tradersApart().isEmpty()) {
      return 2;
    }
    return 2 * Math.clamp(Math.min(cores / 8, 1 + (int) (size / 2)), 1, MOST_TRADER_PROCESSES / 2);
  }

  private void placeTraders() {
    Set<Integer> apart = market.scenario().tradersApart();
    String lastShared = null;
    for (int trader = 0; trader < market.roster().traders(); trader++) {
      if (apart.contains(trader)) {
        host("trader-" + trader);
      } else {
        lastShared =
            sites != null ? sites.hostOfTrader(trader) : "traders-" + trader % traderProcesses();
        host(lastShared);
      }
    }
    hosts.add(lastShared != null ? lastShared : hosts.getLast());
  }

  private void host(String process) {
    contracts.merge(process, market.funding().contractsOf(hosts.size()), Long::sum);
    hosts.add(process);
  }
}
