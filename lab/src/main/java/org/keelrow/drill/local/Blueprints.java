package org.keelrow.drill.local;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.deploy.Blueprint;
import org.keelrow.deploy.Placement;
import org.keelrow.deploy.Resources;
import org.keelrow.deploy.Standbys;
import org.keelrow.drill.market.Founders;
import org.keelrow.drill.market.Market;
import org.keelrow.drill.market.SitePlan;
import org.keelrow.drill.scenario.Scenario;
import org.keelrow.drill.scenario.Target;
import org.keelrow.net.ProcessConfig.Role;
import org.keelrow.rig.Addresses;

/** Describes a scenario's network for {@link Layout}. */
final class Blueprints {
  private static final String KEEPER = "keeper-";

  private final Market market;
  private final Hosting hosting;
  private final Addresses addresses;
  private final @Nullable SitePlan sites;

  Blueprints(Market market, Hosting hosting, Addresses addresses) {
    this.market = market;
    this.hosting = hosting;
    this.addresses = addresses;
    this.sites = hosting.sites();
  }

  static String replica(int number) {
    return "ledger-" + number;
  }

  static String keeper(int number) {
    return KEEPER + number;
  }

  Blueprint build() {
    Scenario scenario = market.scenario();
    return new Founders(market, hosting.hosts())
        .on(
            IntStream.range(0, scenario.replicas())
                .mapToObj(i -> server(replica(i), replica(i), hosting.replica()))
                .toList(),
            IntStream.range(0, scenario.allKeepers())
                .mapToObj(
                    i ->
                        server(
                            keeper(i),
                            keeper(i),
                            hosting.keeper(),
                            sites == null ? 0 : sites.siteOfKeeper(i)))
                .toList(),
            IntStream.range(0, hosting.nodes().size()).mapToObj(this::node).toList());
  }

  private Blueprint.Server server(String name, String copyOf, Resources usual) {
    return server(name, copyOf, usual, sites == null ? 0 : sites.siteOf(name));
  }

  /** Where several of the scenario's machines name a process, the later keys count. */
  private Blueprint.Server server(String name, String copyOf, Resources usual, int site) {
    Integer cores = null;
    Integer heapMb = null;
    for (Scenario.Size machine : market.scenario().machines()) {
      if (names(machine.target(), copyOf, site)) {
        cores = machine.cores() != null ? machine.cores() : cores;
        heapMb = machine.heapMb() != null ? machine.heapMb() : heapMb;
      }
    }
    Resources resources =
        cores == null && heapMb == null
            ? usual
            : Placement.asOnMachine(
                roleOf(copyOf),
                requireNonNullElse(cores, Math.max(2, usual.threads())),
                requireNonNullElse(heapMb, usual.heapMb()));
    return addresses.server(name, resources, site);
  }

  private Role roleOf(String process) {
    if (hosting.nodes().contains(process)) {
      return Role.NODE;
    }
    return process.startsWith(KEEPER) ? Role.KEEPER : Role.LEDGER;
  }

  private boolean names(Target target, String process, int site) {
    int number = target.number();
    return switch (target.kind()) {
      case HUB -> process.equals(hosting.hosts().get(number));
      case TRADER -> process.equals(hosting.hosts().get(market.roster().trader(number)));
      case KEEPER -> process.equals(keeper(number));
      case LEDGER -> process.equals(replica(number));
      case SITE -> site == number;
      case TRADER_ALL -> Hosting.hasTraders(process);
      case KEEPER_ALL -> roleOf(process) == Role.KEEPER;
      case LEDGER_ALL -> roleOf(process) == Role.LEDGER;
      case ALL -> true;
      case LEDGER_LEADER, ANY, CAMP, REST ->
          throw new IllegalArgumentException(target + " has no machine");
    };
  }

  private List<Integer> keepersOf(int node) {
    if (sites != null) {
      return sites.keepersOf(hosting.nodes().get(node));
    }
    for (int hub : market.scenario().hubsApart()) {
      if (hosting.hosts().get(hub).equals(hosting.nodes().get(node))) {
        return market.scenario().ownKeepersOf(hub);
      }
    }
    Scenario.Parties network = market.scenario().network();
    int each = network.keepersPerNode();
    return IntStream.range(0, each).mapToObj(i -> (each * node + i) % network.keepers()).toList();
  }

  private Blueprint.Node node(int number) {
    Scenario.Parties network = market.scenario().network();
    String name = hosting.nodes().get(number);
    return new Blueprint.Node(
        server(name, name, hosting.node(name)),
        addresses.next(),
        keepersOf(number).stream().map(Blueprints::keeper).toList(),
        Founders.policy(market),
        network.standbyHubs().stream().map(hosting.hosts()::get).anyMatch(name::equals)
            ? new Blueprint.Standby(
                server(Standbys.nameFor(name), name, hosting.node(name)), addresses.next())
            : null);
  }
}
