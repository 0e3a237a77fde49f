package org.keelrow.drill.market;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.keelrow.deploy.Machine;
import org.keelrow.deploy.Placement;
import org.keelrow.drill.scenario.Scenario;
import org.keelrow.net.Address;

/**
 * The processes of a scenario with several sites, as {@link Placement} spreads them over imagined
 * machines with one keeper each. It depends on no contract, so that opens can be planned around the
 * loss of a site.
 */
public final class SitePlan {
  private static final int AMPLE_MEMORY_MB = 1 << 24;

  private final Scenario scenario;
  private final int sites;
  private final Set<Integer> apart;
  private final List<Machine> working;
  private final Placement placement;

  public SitePlan(Scenario scenario) {
    this.scenario = scenario;
    Scenario.Parties network = scenario.network();
    sites = network.sites();
    apart = scenario.tradersApart();
    List<Machine> machines = new ArrayList<>();
    while (machines.size() < network.keepers() || workingOf(machines).size() < network.keepers()) {
      int i = machines.size();
      machines.add(
          new Machine("host-" + i, Address.loopback(0), 1, AMPLE_MEMORY_MB, "" + i % sites));
    }
    working = workingOf(machines);
    // The even ones come first, so that each site gets both ends of some contracts.
    List<String> traderNodes =
        IntStream.range(0, traderProcesses())
            .boxed()
            .sorted(Comparator.comparing(trader -> trader % 2))
            .map(this::sharedHost)
            .collect(Collectors.toCollection(ArrayList::new));
    apart.forEach(trader -> traderNodes.add(hostOfTrader(trader)));
    placement =
        new Placement(
            machines,
            scenario.replicas(),
            network.keepersPerNode(),
            IntStream.range(0, network.hubs()).mapToObj(this::hostOfHub).distinct().toList(),
            traderNodes);
    placement.addStandbys(network.standbyHubs().stream().map(this::hostOfHub).toList());
  }

  public String hostOfHub(int hub) {
    return scenario.namedHubs().contains(hub) ? "hub-" + hub : "hubs-" + hub % sites;
  }

  public String hostOfTrader(int trader) {
    return apart.contains(trader) ? "trader-" + trader : sharedHost(trader);
  }

  private String sharedHost(int trader) {
    return "traders-" + trader % traderProcesses();
  }

  public int traderProcesses() {
    return 2 * sites;
  }

  /** The numbers of a node's keepers. */
  public List<Integer> keepersOf(String node) {
    return placement.keeping(node).stream().map(working::indexOf).toList();
  }

  /** Of a replica, a node or a standby. */
  public int siteOf(String process) {
    return siteOf(placement.machineOf(process));
  }

  private int siteOf(Machine machine) {
    int ofFirstHub = Integer.parseInt(working.getFirst().site());
    return Math.floorMod(Integer.parseInt(machine.site()) - ofFirstHub, sites);
  }

  public int siteOfKeeper(int keeper) {
    return siteOf(working.get(keeper));
  }

  /** The hubs that have no copy outside a site. */
  IntStream hubsOnlyIn(int site) {
    return IntStream.range(0, scenario.network().hubs())
        .filter(hub -> !scenario.network().standbyHubs().contains(hub))
        .filter(hub -> siteOf(hostOfHub(hub)) == site);
  }

  private List<Machine> workingOf(List<Machine> machines) {
    return Placement.working(machines, scenario.replicas(), scenario.network().keepersPerNode());
  }
}
