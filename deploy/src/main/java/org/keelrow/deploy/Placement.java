package org.keelrow.deploy;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.keelrow.deploy.Blueprint.Node;
import org.keelrow.deploy.Blueprint.Server;
import org.keelrow.net.Address;
import org.keelrow.net.KeeperCount;
import org.keelrow.net.ProcessConfig;

/**
 * Spreads a network's processes over machines. The replicas take the first machines, one each.
 * Nodes are dealt round the others, which are the working machines, and the busiest get the
 * largest. A node's keepers are all on different machines, which {@link KeeperChoice} picks.
 * Machines that name sites are taken from each site in turn.
 */
public final class Placement {

  /**
   * With this many machines for each replica, the replicas have theirs to themselves. On small
   * machines they have that as soon as enough others remain.
   */
  private static final int MACHINES_PER_LONE_REPLICA = 4;

  /** The rest is for RocksDB, network buffers, the JVMs themselves and the page cache. */
  private static final double HEAP_SHARE = 0.55;

  /** What a replica needs for the exit of the full market's busiest hub. */
  public static final int REPLICA_HEAP_MB = 1024;

  /** The same, for a keeper. */
  public static final int KEEPER_HEAP_MB = 768;

  /** The share may rise so far, to give a replica and a keeper what they need. */
  private static final double MOST_HEAP_SHARE = 0.58;

  /** Replicas share machines that are smaller than this only if they must. */
  private static final int ROOMY_MACHINE_MB = 11 * 1024;

  /** Replicas and keepers take heap from the nodes beside them only while each keeps this much. */
  private static final int FAIR_NODE_HEAP_MB = 512;

  private static final int STANDBY_MACHINE_MB = 4096;
  private static final int MACHINE_MB_PER_NODE = STANDBY_MACHINE_MB / 2;
  private static final int LEAST_HEAP_MB = 96;
  private static final int MOST_HEAP_MB = 16 * 1024;
  private static final int KEEPER_THREADS = 2;
  private static final int MOST_THREADS = 8;

  private enum Kind {
    REPLICA(3, REPLICA_HEAP_MB),
    KEEPER(1, KEEPER_HEAP_MB),
    NODE(2, 0);

    final int heapWeight;
    final int neededMb;

    Kind(int heapWeight, int neededMb) {
      this.neededMb = neededMb;
      this.heapWeight = heapWeight;
    }
  }

  private record Seat(String name, Kind kind) {}

  private final Map<Machine, List<Seat>> seats = new HashMap<>();
  private final Map<String, Machine> machines = new HashMap<>();
  private final List<String> replicas = new ArrayList<>();
  private final List<String> keepers = new ArrayList<>();
  private final List<String> nodes = new ArrayList<>();
  private final Map<String, List<String>> keepersOf = new HashMap<>();
  private final List<Machine> working;
  private final List<Machine> spare;
  private final int keeperCount;
  private final List<Long> loads;
  private final double[] ends;
  private final FailureDomains domains;

  /** For nodes that are all taken to be equally busy, with room beside them for a keeper. */
  public Placement(
      List<Machine> all,
      int replicaCount,
      int keeperCount,
      List<String> hubNodes,
      List<String> traderNodes) {
    this(all, replicaCount, keeperCount, hubNodes, traderNodes, _ -> 1, 0, Set.of());
  }

  /**
   * Deals the hubs' nodes and then the traders' round the working machines. Their loads decide only
   * the size of each one's machine.
   *
   * @param keeperCount how many keepers each node has
   * @param load how much work a node has, in any unit
   * @param updates how many the whole network is to carry in a second
   * @param left working machines that get no node, as {@link HubMachines} names them
   */
  public Placement(
      List<Machine> all,
      int replicaCount,
      int keeperCount,
      List<String> hubNodes,
      List<String> traderNodes,
      ToLongFunction<String> load,
      double updates,
      Set<Machine> left) {
    nodes.addAll(hubNodes);
    nodes.addAll(traderNodes);
    this.keeperCount = keeperCount;
    working = working(all, replicaCount, keeperCount);
    domains = new FailureDomains(all);
    spare = all.size() > Math.max(keeperCount, replicaCount) || hasSites() ? working : List.of();
    for (Machine machine : domains.interleaved().subList(0, replicaCount)) {
      replicas.add(seat(machine, "ledger-" + replicas.size(), Kind.REPLICA));
    }
    loads = nodes.stream().map(load::applyAsLong).toList();
    placeNodes(load, working.stream().filter(machine -> !left.contains(machine)).toList());
    // An update has two ends, and no hub sees it.
    ends = new double[working.size()];
    long ofTraders = traderNodes.stream().mapToLong(load).sum();
    for (String node : traderNodes) {
      ends[working.indexOf(machineOf(node))] += 2 * updates * load.applyAsLong(node) / ofTraders;
    }
    placeKeepers();
  }

  /** Machines of one size are taken in order, so that the sites take turns. */
  private void placeNodes(ToLongFunction<String> load, List<Machine> hosts) {
    List<Machine> largestFirst =
        IntStream.range(0, nodes.size())
            .mapToObj(i -> hosts.get(i % hosts.size()))
            .sorted(Comparator.comparingInt(Machine::cores).reversed())
            .collect(Collectors.toCollection(ArrayList::new));
    List<String> busiestFirst =
        nodes.stream().sorted(Comparator.comparingLong(load).reversed()).toList();
    Map<String, Integer> cores = new HashMap<>();
    for (int i = 0; i < nodes.size(); i++) {
      cores.put(busiestFirst.get(i), largestFirst.get(i).cores());
    }
    for (String node : nodes) {
      int due = requireNonNull(cores.get(node));
      int first = Iterables.indexOf(largestFirst, machine -> machine.cores() == due);
      seat(largestFirst.remove(first), node, Kind.NODE);
    }
  }

  /** The machines that run keepers and nodes. */
  public static List<Machine> working(List<Machine> all, int replicas, int keeperCount) {
    if (replicas != 3 && replicas != 5) {
      throw new DeployException("A ledger on several machines has 3 or 5 replicas.");
    }
    if (!KeeperCount.isAllowed(keeperCount)) {
      throw new DeployException("A node has 4 or 6 keepers.");
    }
    int fewest = Math.max(keeperCount, replicas);
    if (all.size() < fewest) {
      throw new DeployException(
          "It takes %d machines to keep the replicas apart, and each node's keepers."
              .formatted(fewest));
    }
    FailureDomains domains = new FailureDomains(all);
    List<Machine> order = domains.interleaved();
    List<Machine> others = order.subList(replicas, order.size());
    boolean alone =
        all.size() >= MACHINES_PER_LONE_REPLICA * replicas
            || order.subList(0, replicas).stream().anyMatch(Placement::isTooSmallToShare);
    return alone && domains.canKeepOn(others, keeperCount) ? others : order;
  }

  private static boolean isTooSmallToShare(Machine machine) {
    return machine.memoryMb() < ROOMY_MACHINE_MB;
  }

  /**
   * Gives each of these nodes a standby, for as long as there are machines for that: with no
   * replica, none of these nodes, and room for a second node. The emptiest are taken first, and of
   * those the largest. A network that is as small as it can be gets none. With several sites, a
   * standby is in another site than its node, and may share any machine there that has the memory.
   */
  public void addStandbys(List<String> wanting) {
    List<Machine> free = new ArrayList<>(spare);
    free.removeAll(
        Stream.concat(replicas.stream(), wanting.stream())
            .map(this::machineOf)
            .collect(Collectors.toSet()));
    free.removeIf(machine -> machine.memoryMb() < STANDBY_MACHINE_MB || nodesOn(machine) > 1);
    free.sort(Comparator.comparingLong(this::nodesOn).thenComparingInt(one -> -one.cores()));
    boolean hasSites = hasSites();
    for (String node : wanting) {
      (hasSites ? inAnotherSite(machineOf(node), free) : free.stream().findFirst())
          .ifPresent(
              machine -> {
                free.remove(machine);
                seat(machine, Standbys.nameFor(node), Kind.NODE);
              });
    }
    placeKeepers();
  }

  /** Chooses them afresh, for the nodes and standbys that are placed by now. */
  private void placeKeepers() {
    keepers.forEach(machines::remove);
    keepers.clear();
    seats.values().forEach(sharing -> sharing.removeIf(seat -> seat.kind == Kind.KEEPER));
    seats.values().removeIf(List::isEmpty);
    List<List<Machine>> copies =
        nodes.stream()
            .map(
                node ->
                    Stream.of(node, Standbys.nameFor(node))
                        .filter(machines::containsKey)
                        .map(this::machineOf)
                        .toList())
            .toList();
    List<List<Machine>> keeping =
        new KeeperChoice(working, keeperCount, copies, loads, ends).choose();
    Set<Machine> used = keeping.stream().flatMap(List::stream).collect(Collectors.toSet());
    Map<Machine, String> keeperOn = new HashMap<>();
    for (Machine machine : working.stream().filter(used::contains).toList()) {
      keepers.add(seat(machine, "keeper-" + keepers.size(), Kind.KEEPER));
      keeperOn.put(machine, keepers.getLast());
    }
    seats.values().forEach(sharing -> sharing.sort(Comparator.comparing(Seat::kind)));
    for (int i = 0; i < nodes.size(); i++) {
      keepersOf.put(nodes.get(i), keeping.get(i).stream().map(keeperOn::get).toList());
    }
  }

  private Optional<Machine> inAnotherSite(Machine own, List<Machine> free) {
    Stream<Machine> shared =
        spare.stream()
            .filter(machine -> machine.memoryMb() >= (nodesOn(machine) + 1) * MACHINE_MB_PER_NODE)
            .sorted(Comparator.comparingLong(this::nodesOn));
    return Stream.concat(free.stream(), shared)
        .filter(machine -> !machine.site().equals(own.site()))
        .findFirst();
  }

  private boolean hasSites() {
    return domains.sites().size() > 1;
  }

  /**
   * What would stop outside a site, if all of it were lost. Each reason is a sentence.
   *
   * @param hubNodes the nodes that others trade through
   */
  public List<String> whyNotLosable(String site, List<String> hubNodes) {
    List<String> reasons = new ArrayList<>();
    long lost = in(site, replicas).size();
    if (lost > FailureDomains.spareReplicas(replicas.size())) {
      reasons.add(
          "It has %d of the %d replicas, and the ledger needs a majority."
              .formatted(lost, replicas.size()));
    }
    long stopped =
        keepersOf.values().stream()
            .filter(its -> in(site, its).size() > FailureDomains.spareKeepers(its.size()))
            .count();
    if (stopped > 0) {
      reasons.add(
          "%d of the nodes would have no quorum of keepers. That takes six, with at most two in a site, or four in four sites."
              .formatted(stopped));
    }
    long alone =
        in(site, hubNodes).stream()
            .map(node -> machines.get(Standbys.nameFor(node)))
            .filter(standby -> standby == null || standby.site().equals(site))
            .count();
    if (alone > 0) {
      reasons.add(
          "%d of its hubs' nodes would have no standby. Each needs a host in another site with %d GiB for each of its nodes."
              .formatted(alone, MACHINE_MB_PER_NODE / 1024));
    }
    return reasons;
  }

  private List<String> in(String site, List<String> processes) {
    return processes.stream().filter(process -> machineOf(process).site().equals(site)).toList();
  }

  /** The machines of a node's keepers. */
  public List<Machine> keeping(String node) {
    return requireNonNull(keepersOf.get(node)).stream().map(this::machineOf).toList();
  }

  public List<Server> replicas() {
    return replicas.stream().map(this::server).map(Server::monitored).toList();
  }

  public List<Server> keepers() {
    return keepers.stream().map(this::server).map(Server::monitored).toList();
  }

  /** Each node's API listens on its own machine's loopback, one port above the node. */
  public List<Node> nodes(Map<String, Object> policy) {
    List<Node> placed = new ArrayList<>();
    for (String node : nodes) {
      Server server = server(node);
      Server second =
          machines.containsKey(Standbys.nameFor(node)) ? server(Standbys.nameFor(node)) : null;
      placed.add(
          new Node(
              server,
              apiOf(server),
              requireNonNull(keepersOf.get(node)),
              policy,
              second == null ? null : new Blueprint.Standby(second, apiOf(second))));
    }
    return placed;
  }

  public Machine machineOf(String process) {
    return requireNonNull(machines.get(process));
  }

  /** A port that no process of the machine uses, and that no other process gets from here. */
  public int sparePort(String process) {
    Machine machine = machineOf(process);
    List<String> sharing = requireNonNull(seats.get(machine)).stream().map(Seat::name).toList();
    return machine.first().port() + 2 * sharing.size() + sharing.indexOf(process);
  }

  /** For each machine's agent, the first port after its processes' that its host has free. */
  public Map<Machine, Address> agents() {
    Set<Address> taken = new HashSet<>();
    seats.forEach(
        (machine, its) ->
            IntStream.range(0, 2 * its.size()).forEach(i -> taken.add(port(machine, i))));
    Map<Machine, Address> agents = new LinkedHashMap<>();
    for (Machine machine : domains.machines().stream().filter(seats::containsKey).toList()) {
      int offset = 0;
      while (!taken.add(port(machine, offset))) {
        offset++;
      }
      agents.put(machine, port(machine, offset));
    }
    return agents;
  }

  /** For a keeper that a machine gets after it was planned. */
  static Resources laterKeeperOn(Machine machine) {
    return Resources.of(
        Math.min(machine.cores(), KEEPER_THREADS),
        Math.min(KEEPER_HEAP_MB, machine.memoryMb() / 5));
  }

  private static Address port(Machine machine, int offset) {
    return new Address(machine.first().host(), machine.first().port() + offset);
  }

  /**
   * Machines that can all be lost at once: none has a replica, and no two have keepers or copies of
   * one node. Those with keepers are first. They come in a mixed order, which is the same each
   * time.
   */
  public List<Machine> machinesApart() {
    List<String> mixed = new ArrayList<>(keepers);
    Collections.shuffle(mixed, new Random(0));
    mixed.addAll(nodes);
    Collections.shuffle(mixed.subList(keepers.size(), mixed.size()), new Random(0));
    Set<Machine> ruledOut = new HashSet<>(replicas.stream().map(this::machineOf).toList());
    List<Machine> apart = new ArrayList<>();
    List<List<Machine>> groups = new ArrayList<>();
    for (String node : nodes) {
      groups.add(keeping(node));
      if (machines.get(Standbys.nameFor(node)) instanceof Machine standby) {
        groups.add(List.of(machineOf(node), standby));
      }
    }
    for (String process : mixed) {
      Machine machine = machineOf(process);
      if (ruledOut.add(machine)) {
        apart.add(machine);
        groups.stream().filter(group -> group.contains(machine)).forEach(ruledOut::addAll);
      }
    }
    return apart;
  }

  private long nodesOn(Machine machine) {
    return seats.getOrDefault(machine, List.of()).stream()
        .filter(seat -> seat.kind == Kind.NODE)
        .count();
  }

  private static Address apiOf(Server node) {
    return Address.loopback(node.address().port() + 1);
  }

  private String seat(Machine machine, String name, Kind kind) {
    seats.computeIfAbsent(machine, _ -> new ArrayList<>()).add(new Seat(name, kind));
    machines.put(name, machine);
    return name;
  }

  private static int heapMb(Machine machine, List<Seat> sharing, Kind kind) {
    int all = (int) (machine.memoryMb() * HEAP_SHARE);
    int weights = sharing.stream().mapToInt(seat -> seat.kind.heapWeight).sum();
    boolean someAreShort =
        sharing.stream()
            .anyMatch(seat -> all * seat.kind.heapWeight / weights < seat.kind.neededMb);
    int nodes = (int) sharing.stream().filter(seat -> seat.kind == Kind.NODE).count();
    int needed = sharing.stream().mapToInt(seat -> seat.kind.neededMb).sum();
    if (!someAreShort
        || needed + nodes * FAIR_NODE_HEAP_MB > machine.memoryMb() * MOST_HEAP_SHARE) {
      return all * kind.heapWeight / weights;
    }
    return kind == Kind.NODE ? Math.max(FAIR_NODE_HEAP_MB, (all - needed) / nodes) : kind.neededMb;
  }

  private Server server(String name) {
    Machine machine = machineOf(name);
    List<Seat> sharing = requireNonNull(seats.get(machine));
    int index = sharing.stream().map(Seat::name).toList().indexOf(name);
    Kind kind = sharing.get(index).kind;
    int heapMb = Math.min(heapMb(machine, sharing, kind), MOST_HEAP_MB);
    if (heapMb < LEAST_HEAP_MB) {
      throw new DeployException(
          "%s has too little memory for %d processes. Add machines, or put more parties in a process."
              .formatted(machine.name(), sharing.size()));
    }
    return new Server(
        name, port(machine, 2 * index), null, resources(kind, machine.cores(), heapMb));
  }

  /** What a process would be given on a machine with so many cores, to run it so on any other. */
  public static Resources asOnMachine(ProcessConfig.Role role, int cores, int heapMb) {
    Kind kind =
        switch (role) {
          case LEDGER -> Kind.REPLICA;
          case KEEPER -> Kind.KEEPER;
          case NODE -> Kind.NODE;
        };
    return resources(kind, cores, heapMb).seeing(cores);
  }

  private static Resources resources(Kind kind, int cores, int heapMb) {
    int threads = Math.min(cores, kind == Kind.KEEPER ? KEEPER_THREADS : MOST_THREADS);
    return kind == Kind.NODE ? Resources.node(threads, heapMb) : Resources.of(threads, heapMb);
  }
}
