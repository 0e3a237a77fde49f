package org.keelrow.drill.remote;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.keelrow.deploy.Blueprint;
import org.keelrow.deploy.DeployException;
import org.keelrow.deploy.FailureDomains;
import org.keelrow.deploy.HubMachines;
import org.keelrow.deploy.Machine;
import org.keelrow.deploy.Placement;
import org.keelrow.drill.crew.Drivers;
import org.keelrow.drill.market.Deal;
import org.keelrow.drill.market.Founders;
import org.keelrow.drill.market.Market;
import org.keelrow.drill.scenario.Scenario.Phase;
import org.keelrow.net.PlainFiles;
import org.keelrow.rig.Reachable;

/**
 * Lays a market out over machines, with one node at most on each working machine. Parties are
 * spread by their contracts and the machines' cores, and a hub that an act names has a node to
 * itself, as every hub has if there are enough. Even and odd traders never share one, which keeps
 * the two ends of every contract apart. Standbys take the last machines.
 */
public final class Spread {
  /**
   * A contract costs about this many times more at an end than at a hub, which sees no update. So
   * it does at a hub that the scenario puts under strain.
   */
  private static final int BUSY_WEIGHT = 3;

  /** At the other hubs of a path through such a one. */
  private static final int NEIGHBOUR_WEIGHT = 2;

  private static final String SHARED = "hubs-";
  private static final String APART_FILE = "apart.txt";

  private final Market market;
  private final long[] partyLoads;
  private final List<String> hosts = new ArrayList<>();
  private final Map<String, Long> load = new HashMap<>();
  private final Placement placement;

  /** Hubs and keepers get about {@code hubShare} of the working machines, and traders the rest. */
  public Spread(Market market, List<Machine> machines, double hubShare) {
    this.market = market;
    this.partyLoads = partyLoads();
    int sites = market.scenario().network().sites();
    if (sites > 1 && new FailureDomains(machines).sites().size() != sites) {
      throw new DeployException(
          "The hosts must name the scenario's " + sites + " sites, with site=NAME.");
    }
    int replicas = market.scenario().replicas();
    int keepers = market.scenario().network().keepersPerNode();
    Set<Integer> standbys = market.scenario().network().standbyHubs();
    int working = Placement.working(machines, replicas, keepers).size() - standbys.size();
    int named = market.scenario().namedHubs().size();
    int forHubs = Math.clamp(Math.round(working * hubShare), named + 1, market.roster().hubs() + 1);
    int forTraders = (working - forHubs) / 2 * 2;
    if (forTraders < 2) {
      throw new DeployException("That leaves fewer than two machines for the traders.");
    }
    // Which nodes get the large machines follows from an even deal. They then take more parties.
    Placement first = place(machines, working - forTraders, forTraders, _ -> 1, Set.of());
    Set<Machine> left =
        HubMachines.toLeave(
            hosts.stream()
                .filter(node -> node.startsWith(SHARED))
                .distinct()
                .map(first::machineOf)
                .toList(),
            market.roster().hubs() - named,
            false);
    int hubNodes = working - forTraders - left.size();
    Placement even = place(machines, hubNodes, forTraders, _ -> 1, left);
    Set<String> dealt = Set.copyOf(hosts);
    this.placement =
        place(
            machines,
            hubNodes,
            forTraders,
            node -> dealt.contains(node) ? even.machineOf(node).cores() : 1,
            left);
    placement.addStandbys(standbys.stream().map(hosts::get).toList());
    if (placement.nodes(Map.of()).stream().filter(node -> node.standby() != null).count()
        < standbys.size()) {
      throw new DeployException("Each of standby_hubs needs one of the last machines, with 4 GiB.");
    }
  }

  /** Writes a folder for each machine, and returns a line for each process. */
  public List<String> write(Path folder) {
    List<String> processes = new Reachable(placement).write(blueprint(), folder);
    Drivers.writeKey(folder);
    PlainFiles.write(
        folder.resolve(APART_FILE),
        placement.machinesApart().stream()
            .map(machine -> machine.name() + "\n")
            .collect(Collectors.joining())
            .getBytes(StandardCharsets.UTF_8));
    return processes;
  }

  Blueprint blueprint() {
    Reachable placed = new Reachable(placement);
    return new Founders(market, hosts)
        .on(placed.replicas(), placed.keepers(), placed.nodes(Founders.policy(market)));
  }

  private Placement place(
      List<Machine> machines,
      int forHubs,
      int forTraders,
      ToIntFunction<String> cores,
      Set<Machine> left) {
    hosts.clear();
    load.clear();
    placeHubs(forHubs, cores);
    List<String> hubNodes =
        hosts.stream()
            .distinct()
            .sorted(Comparator.comparingLong(this::loadOf).reversed())
            .toList();
    placeTraders(forTraders, cores);
    hosts.add(hosts.getLast());
    return new Placement(
        machines,
        market.scenario().replicas(),
        market.scenario().network().keepersPerNode(),
        hubNodes,
        hosts.stream().skip(market.roster().hubs()).distinct().toList(),
        this::loadOf,
        market.scenario().phases().stream().mapToDouble(Phase::updates).max().orElse(0),
        left);
  }

  private void placeHubs(int processes, ToIntFunction<String> cores) {
    Set<Integer> named = market.scenario().namedHubs();
    boolean roomy = processes >= market.roster().hubs();
    List<String> shared =
        IntStream.range(0, processes - named.size()).mapToObj(i -> SHARED + i).toList();
    for (int hub = 0; hub < market.roster().hubs(); hub++) {
      host(roomy || named.contains(hub) ? "hub-" + hub : leastLoaded(shared, cores));
    }
  }

  private void placeTraders(int processes, ToIntFunction<String> cores) {
    List<List<String>> sides = List.of(new ArrayList<>(), new ArrayList<>());
    IntStream.range(0, processes).forEach(i -> sides.get(i % 2).add("traders-" + i));
    for (int trader = 0; trader < market.roster().traders(); trader++) {
      host(leastLoaded(sides.get(trader % 2), cores));
    }
  }

  /** The busiest parties come first, so each going to the least loaded process evens them out. */
  private String leastLoaded(List<String> processes, ToIntFunction<String> cores) {
    long more = partyLoads[hosts.size()];
    return Collections.min(
        processes,
        Comparator.comparingDouble(
            process -> (double) (loadOf(process) + more) / cores.applyAsInt(process)));
  }

  private long[] partyLoads() {
    long[] loads = new long[market.roster().publisher()];
    Arrays.fill(loads, 1); // A party with no contract still costs a little.
    Set<Integer> strained =
        IntStream.range(0, market.roster().hubs())
            .filter(hub -> !isQuietHub(hub))
            .boxed()
            .collect(Collectors.toSet());
    for (Deal deal : market.deals()) {
      loads[deal.first()] += BUSY_WEIGHT;
      loads[deal.second()] += BUSY_WEIGHT;
      int weight = Collections.disjoint(strained, deal.hubs()) ? 1 : NEIGHBOUR_WEIGHT;
      deal.hubs().forEach(hub -> loads[hub] += strained.contains(hub) ? BUSY_WEIGHT : weight);
    }
    return loads;
  }

  private boolean isQuietHub(int party) {
    return !market.scenario().namedHubs().contains(party)
        && market.scenario().phases().stream()
            .noneMatch(phase -> Objects.equals(phase.opensThroughHub(), party));
  }

  private long loadOf(String process) {
    return load.getOrDefault(process, 0L);
  }

  private void host(String process) {
    load.merge(process, partyLoads[hosts.size()], Long::sum);
    hosts.add(process);
  }
}
