package org.keelrow.drill.local;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.deploy.Blueprint;
import org.keelrow.deploy.Resources;
import org.keelrow.deploy.Standbys;
import org.keelrow.drill.market.Founders;
import org.keelrow.drill.market.Market;
import org.keelrow.drill.market.SitePlan;
import org.keelrow.drill.scenario.Scenario;
import org.keelrow.rig.Addresses;

/** Describes a scenario's network for {@link Layout}. */
final class Blueprints {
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
    return "keeper-" + number;
  }

  Blueprint build() {
    Scenario scenario = market.scenario();
    return new Founders(market, hosting.hosts())
        .on(
            IntStream.range(0, scenario.replicas())
                .mapToObj(i -> server(replica(i), hosting.replica()))
                .toList(),
            IntStream.range(0, scenario.network().keepers())
                .mapToObj(
                    i ->
                        addresses.server(
                            keeper(i), hosting.keeper(), sites == null ? 0 : sites.siteOfKeeper(i)))
                .toList(),
            IntStream.range(0, hosting.nodes().size()).mapToObj(this::node).toList());
  }

  private Blueprint.Server server(String name, Resources resources) {
    return addresses.server(name, resources, sites == null ? 0 : sites.siteOf(name));
  }

  private List<Integer> keepersOf(int node) {
    if (sites != null) {
      return sites.keepersOf(hosting.nodes().get(node));
    }
    Scenario.Parties network = market.scenario().network();
    int each = network.keepersPerNode();
    return IntStream.range(0, each).mapToObj(i -> (each * node + i) % network.keepers()).toList();
  }

  private Blueprint.Node node(int number) {
    Scenario.Parties network = market.scenario().network();
    String name = hosting.nodes().get(number);
    return new Blueprint.Node(
        server(name, hosting.node(name)),
        addresses.next(),
        keepersOf(number).stream().map(Blueprints::keeper).toList(),
        Founders.policy(market),
        network.standbyHubs().stream().map(hosting.hosts()::get).anyMatch(name::equals)
            ? new Blueprint.Standby(
                server(Standbys.nameFor(name), hosting.node(name)), addresses.next())
            : null);
  }
}
