package org.keelrow.drill.remote;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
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
 * Lays a market out over machines, with one node on each working machine. Parties are spread by
 * their contracts, and a hub that an act names has a machine to itself. Even and odd traders never
 * share one, which keeps the two ends of every contract apart.
 */
public final class Spread {
  /**
   * A hubs' node with this many times the usual contracts for each core has no keeper beside it.
   */
  private static final double BUSY = 2;

  private final Market market;
  private final List<String> hosts = new ArrayList<>();
  private final Map<String, Long> load = new HashMap<>();
  private final Placement placement;

  /** Hubs get about {@code hubShare} of the working machines, and traders the rest. */
  public Spread(Market market, List<Machine> machines, double hubShare) {
    this.market = market;
    int replicas = market.scenario().replicas();
    List<Machine> workers = Placement.working(machines, replicas);
    int working = workers.size();
    int named = market.scenario().namedHubs().size();
    int forHubs = Math.clamp(Math.round(working * hubShare), named + 1, market.roster().hubs() + 1);
    int forTraders = (working - forHubs) / 2 * 2;
    if (forTraders < 2) {
      throw new DeployException("That leaves fewer than two machines for the traders.");
    }
    placeHubs(working - forTraders - named);
    List<String> hubNodes =
        hosts.stream()
            .distinct()
            .sorted(Comparator.comparingLong(this::loadOf).reversed())
            .toList();
    placeTraders(forTraders);
    hosts.add(hosts.getLast());
    this.placement =
        new Placement(
            machines,
            replicas,
            hubNodes,
            hosts.stream().skip(market.roster().hubs()).distinct().toList(),
            busy(hubNodes, workers));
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
    for (int hub = 0; hub < market.roster().hubs(); hub++) {
      host(named.contains(hub) ? "hub-" + hub : leastLoaded(shared));
    }
  }

  private void placeTraders(int processes) {
    List<List<String>> sides = List.of(new ArrayList<>(), new ArrayList<>());
    IntStream.range(0, processes).forEach(i -> sides.get(i % 2).add("traders-" + i));
    for (int trader = 0; trader < market.roster().traders(); trader++) {
      host(leastLoaded(sides.get(trader % 2)));
    }
  }

  /** The busiest parties come first, so each going to the least loaded process evens them out. */
  private String leastLoaded(List<String> processes) {
    return Collections.min(processes, Comparator.comparingLong(this::loadOf));
  }

  /** The nodes are in falling order of load, and take the machines in order. */
  private Set<String> busy(List<String> hubNodes, List<Machine> workers) {
    long usual = loadOf(hubNodes.get(hubNodes.size() / 2));
    return IntStream.range(0, hubNodes.size())
        .filter(i -> loadOf(hubNodes.get(i)) > BUSY * usual * workers.get(i).cores())
        .mapToObj(hubNodes::get)
        .collect(Collectors.toSet());
  }

  private long loadOf(String process) {
    return load.getOrDefault(process, 0L);
  }

  private void host(String process) {
    // A party with no contract still costs a little.
    load.merge(process, 1 + market.funding().contractsOf(hosts.size()), Long::sum);
    hosts.add(process);
  }
}
