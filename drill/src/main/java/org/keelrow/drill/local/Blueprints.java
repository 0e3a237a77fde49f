package org.keelrow.drill.local;

import java.util.stream.IntStream;
import org.keelrow.deploy.Blueprint;
import org.keelrow.deploy.Blueprint.Server;
import org.keelrow.deploy.Ports;
import org.keelrow.deploy.Resources;
import org.keelrow.drill.market.Founders;
import org.keelrow.drill.market.Market;
import org.keelrow.drill.scenario.Scenario;
import org.keelrow.net.Address;

/** Describes a scenario's network for {@link Layout}. */
final class Blueprints {
  private final Market market;
  private final Hosting hosting;
  private final Ports ports;
  private final Wires wires;

  Blueprints(Market market, Hosting hosting, Ports ports, Wires wires) {
    this.market = market;
    this.hosting = hosting;
    this.ports = ports;
    this.wires = wires;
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
                .mapToObj(i -> server(keeper(i), hosting.keeper()))
                .toList(),
            IntStream.range(0, hosting.nodes().size()).mapToObj(this::node).toList());
  }

  private Server server(String name, Resources resources) {
    Address address = ports.next();
    return new Server(name, address, wires.proxyFor(name, address), resources);
  }

  private Blueprint.Node node(int number) {
    Scenario.Parties network = market.scenario().network();
    String name = hosting.nodes().get(number);
    return new Blueprint.Node(
        server(name, hosting.node(name)),
        ports.next(),
        IntStream.range(0, 3).mapToObj(i -> keeper((3 * number + i) % network.keepers())).toList(),
        Founders.policy(market));
  }
}
