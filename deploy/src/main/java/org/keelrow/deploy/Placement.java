package org.keelrow.deploy;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.keelrow.deploy.Blueprint.Node;
import org.keelrow.deploy.Blueprint.Server;
import org.keelrow.net.Address;

/**
 * Spreads a network's processes over machines. The replicas take the first machines, one each.
 * Nodes are dealt round the others, which are the working machines. Each node uses three keepers on
 * other machines than its own, and a keeper's load does not grow with the network.
 */
public final class Placement {
  /** A node's own machine and those of its three keepers. */
  private static final int FEWEST_MACHINES = 4;

  /** With this many machines for each replica, the replicas have theirs to themselves. */
  private static final int MACHINES_PER_LONE_REPLICA = 4;

  /** Keepers stay off the traders' machines if one working machine in this many has no traders. */
  private static final int MACHINES_PER_KEEPER = 6;

  /** The rest is for RocksDB, network buffers, the JVMs themselves and the page cache. */
  private static final double HEAP_SHARE = 0.55;

  private static final int LEAST_HEAP_MB = 96;
  private static final int MOST_HEAP_MB = 16 * 1024;
  private static final int MOST_THREADS = 8;

  private enum Kind {
    REPLICA(3),
    KEEPER(1),
    NODE(2);

    final int heapWeight;

    Kind(int heapWeight) {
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

  /** Deals the hubs' nodes and then the traders' round the working machines, in order. */
  public Placement(
      List<Machine> all, int replicaCount, List<String> hubNodes, List<String> traderNodes) {
    this(all, replicaCount, hubNodes, traderNodes, Set.of());
  }

  /**
   * @param busy nodes that should not share their machines with a keeper
   */
  public Placement(
      List<Machine> all,
      int replicaCount,
      List<String> hubNodes,
      List<String> traderNodes,
      Set<String> busy) {
    nodes.addAll(hubNodes);
    nodes.addAll(traderNodes);
    List<Machine> working = working(all, replicaCount);
    for (int i = 0; i < replicaCount; i++) {
      replicas.add(seat(all.get(i), "ledger-" + i, Kind.REPLICA));
    }
    for (Machine machine : keeping(working, hubNodes.size(), busy)) {
      keepers.add(seat(machine, "keeper-" + keepers.size(), Kind.KEEPER));
    }
    for (int i = 0; i < nodes.size(); i++) {
      seat(working.get(i % working.size()), nodes.get(i), Kind.NODE);
    }
    shareKeepers();
  }

  /** The machines that run keepers and nodes. */
  public static List<Machine> working(List<Machine> all, int replicas) {
    int fewest = Math.max(FEWEST_MACHINES, replicas);
    if (all.size() < fewest) {
      throw new DeployException(
          "It takes %d machines to keep the replicas apart and each party away from its keepers."
              .formatted(fewest));
    }
    if (all.stream().map(Machine::name).distinct().count() < all.size()) {
      throw new DeployException("A machine is listed twice.");
    }
    return all.size() >= MACHINES_PER_LONE_REPLICA * replicas
        ? all.subList(replicas, all.size())
        : all;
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
      Address api = Address.loopback(server.address().port() + 1);
      placed.add(new Node(server, api, requireNonNull(keepersOf.get(node)), policy));
    }
    return placed;
  }

  public Machine machineOf(String process) {
    return requireNonNull(machines.get(process));
  }

  /** No update passes through a hub, so its machine has the time that a trader's lacks. */
  private List<Machine> keeping(List<Machine> working, int hubNodes, Set<String> busy) {
    int fewest = Math.max(FEWEST_MACHINES, working.size() / MACHINES_PER_KEEPER);
    List<Machine> spare = new ArrayList<>(working);
    IntStream.range(hubNodes, nodes.size())
        .forEach(node -> spare.remove(working.get(node % working.size())));
    if (spare.size() < fewest) {
      return working;
    }
    for (int node = 0; node < hubNodes && spare.size() > fewest; node++) {
      if (busy.contains(nodes.get(node))) {
        spare.remove(working.get(node % working.size()));
      }
    }
    return spare;
  }

  /** Keepers take turns, from the last, since the busiest hubs have the first machines. */
  private void shareKeepers() {
    List<String> turns = new ArrayList<>(keepers.reversed());
    for (String node : nodes) {
      List<String> own =
          turns.stream()
              .filter(keeper -> !machineOf(keeper).equals(machineOf(node)))
              .limit(3)
              .toList();
      turns.removeAll(own);
      turns.addAll(own);
      keepersOf.put(node, own);
    }
  }

  private String seat(Machine machine, String name, Kind kind) {
    seats.computeIfAbsent(machine, _ -> new ArrayList<>()).add(new Seat(name, kind));
    machines.put(name, machine);
    return name;
  }

  private Server server(String name) {
    Machine machine = machineOf(name);
    List<Seat> sharing = requireNonNull(seats.get(machine));
    int index = sharing.stream().map(Seat::name).toList().indexOf(name);
    Kind kind = sharing.get(index).kind;
    int weights = sharing.stream().mapToInt(seat -> seat.kind.heapWeight).sum();
    int heapMb = (int) (machine.memoryMb() * HEAP_SHARE * kind.heapWeight / weights);
    if (heapMb < LEAST_HEAP_MB) {
      throw new DeployException(
          "%s has too little memory for %d processes. Add machines, or put more parties in a process."
              .formatted(machine.name(), sharing.size()));
    }
    int threads = Math.min(machine.cores(), kind == Kind.KEEPER ? 2 : MOST_THREADS);
    return new Server(
        name,
        new Address(machine.first().host(), machine.first().port() + 2 * index),
        null,
        Resources.of(threads, Math.min(heapMb, MOST_HEAP_MB)));
  }
}
