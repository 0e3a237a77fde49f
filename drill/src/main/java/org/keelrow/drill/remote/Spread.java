package org.keelrow.drill.remote;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.keelrow.deploy.Blueprint;
import org.keelrow.deploy.DeployException;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.Machine;
import org.keelrow.deploy.Placement;
import org.keelrow.deploy.Site;
import org.keelrow.drill.crew.Drivers;
import org.keelrow.drill.market.Founders;
import org.keelrow.drill.market.Market;
import org.keelrow.net.Address;

/**
 * Lays a market out over machines, with one node on each working machine. Hubs are spread by load,
 * and one that an act names has a machine to itself. Traders are dealt over an even number of
 * machines, which keeps the two ends of every contract apart.
 */
public final class Spread {
  /** A node's keepers are on the next three machines, so the busiest nodes go four apart. */
  private static final List<Integer> FILLING_ORDER = List.of(0, 2, 1, 3);

  private final Market market;
  private final List<String> hosts = new ArrayList<>();
  private final Map<String, Long> contracts = new LinkedHashMap<>();
  private final Placement placement;

  /** Hubs get about {@code hubShare} of the working machines, and traders the rest. */
  public Spread(Market market, List<Machine> machines, double hubShare) {
    this.market = market;
    int replicas = market.scenario().replicas();
    int working = Placement.working(machines, replicas).size();
    int named = market.scenario().namedHubs().size();
    int forHubs = Math.clamp(Math.round(working * hubShare), named + 1, market.roster().hubs() + 1);
    int forTraders = (working - forHubs) / 2 * 2;
    if (forTraders < 2) {
      throw new DeployException("That leaves fewer than two machines for the traders.");
    }
    placeHubs(working - forTraders - named);
    for (int trader = 0; trader < market.roster().traders(); trader++) {
      host("traders-" + trader % forTraders);
    }
    hosts.add(hosts.getLast());
    this.placement = new Placement(machines, replicas, seating());
  }

  /** Writes a folder for each machine, and returns a line for each process. */
  public List<String> write(Path folder) {
    Blueprint blueprint = blueprint();
    Layout.write(
        blueprint, server -> new Site(folder.resolve(placement.machineOf(server.name()).name())));
    Drivers.writeKey(folder);
    return blueprint.servers().stream()
        .map(server -> server.name() + " " + server.address())
        .toList();
  }

  Blueprint blueprint() {
    return new Founders(market, hosts)
        .on(
            placement.replicas(),
            placement.keepers(),
            placement.nodes(Founders.policy(market)).stream().map(Spread::reachable).toList());
  }

  private static Blueprint.Node reachable(Blueprint.Node node) {
    Address api = new Address(node.server().address().host(), node.api().port());
    return new Blueprint.Node(node.server(), api, node.keepers(), node.policy());
  }

  private void placeHubs(int processes) {
    Set<Integer> named = market.scenario().namedHubs();
    List<String> shared = IntStream.range(0, processes).mapToObj(i -> "hubs-" + i).toList();
    // The busiest hubs come first, so each going to the least loaded process evens them out.
    Comparator<String> byLoad = Comparator.comparingLong(name -> contracts.getOrDefault(name, -1L));
    for (int hub = 0; hub < market.roster().hubs(); hub++) {
      host(named.contains(hub) ? "hub-" + hub : Collections.min(shared, byLoad));
    }
  }

  private void host(String process) {
    contracts.merge(process, market.funding().contractsOf(hosts.size()), Long::sum);
    hosts.add(process);
  }

  /** The nodes, in the order of their machines. */
  private List<String> seating() {
    List<String> nodes = List.copyOf(contracts.keySet());
    List<Integer> seats =
        IntStream.range(0, nodes.size())
            .boxed()
            .sorted(Comparator.comparing(seat -> FILLING_ORDER.indexOf(seat % 4)))
            .toList();
    return IntStream.range(0, nodes.size())
        .mapToObj(seat -> nodes.get(seats.indexOf(seat)))
        .toList();
  }
}
