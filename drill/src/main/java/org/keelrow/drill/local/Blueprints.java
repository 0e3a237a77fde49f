package org.keelrow.drill.local;

import java.util.stream.IntStream;
import org.keelrow.deploy.Blueprint;
import org.keelrow.deploy.Standbys;
import org.keelrow.drill.market.Founders;
import org.keelrow.drill.market.Market;
import org.keelrow.drill.scenario.Scenario;
import org.keelrow.rig.Addresses;

/** Describes a scenario's network for {@link Layout}. */
final class Blueprints {
  private final Market market;
  private final Hosting hosting;
  private final Addresses addresses;

  Blueprints(Market market, Hosting hosting, Addresses addresses) {
    this.market = market;
    this.hosting = hosting;
    this.addresses = addresses;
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
                .mapToObj(i -> addresses.server(replica(i), hosting.replica()))
                .toList(),
            IntStream.range(0, scenario.network().keepers())
                .mapToObj(i -> addresses.server(keeper(i), hosting.keeper()))
                .toList(),
            IntStream.range(0, hosting.nodes().size()).mapToObj(this::node).toList());
  }

  private Blueprint.Node node(int number) {
    Scenario.Parties network = market.scenario().network();
    int each = network.keepersPerNode();
    String name = hosting.nodes().get(number);
    return new Blueprint.Node(
        addresses.server(name, hosting.node(name)),
        addresses.next(),
        IntStream.range(0, each)
            .mapToObj(i -> keeper((each * number + i) % network.keepers()))
            .toList(),
        Founders.policy(market),
        network.standbyHubs().stream().map(hosting.hosts()::get).anyMatch(name::equals)
            ? new Blueprint.Standby(
                addresses.server(Standbys.nameFor(name), hosting.node(name)), addresses.next())
            : null);
  }
}
