package org.keelrow.deploy;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.keelrow.deploy.KeeperMoves.Keeper;
import org.keelrow.deploy.MachineReport.Entry;
import org.keelrow.deploy.NodeState.Copy;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.KeeperCount;
import org.keelrow.net.ProcessConfig.Role;
import org.keelrow.net.ProcessConfig.Served;

/**
 * Moves the keepers of every node on some machines to those machines. It remembers nothing between
 * runs: each step follows from what the machines report.
 */
public final class Replan {
  /** Some machine gave no report. */
  public static final class Unanswered extends RuntimeException {
    private static final long serialVersionUID = 1;

    Unanswered(String message) {
      super(message);
    }
  }

  private final Inventory inventory;
  private final Agents agents;
  private final List<Machine> machines;
  private final Map<Fingerprint, List<Endpoint>> wanted = new LinkedHashMap<>();
  private Map<Machine, MachineReport> reports = Map.of();

  /** Asks each machine, and changes nothing. */
  public Replan(Inventory inventory, Agents agents, List<Machine> machines) {
    if (machines.size() < KeeperCount.USUAL) {
      throw new DeployException(
          "A node's keepers need four hosts. List more in " + inventory.hostsFile() + ".");
    }
    this.inventory = inventory;
    this.agents = agents;
    this.machines = machines;
    call(_ -> AgentCall.REPORT);
  }

  /**
   * Tells the keepers, and then the nodes.
   *
   * @return how many nodes got another list
   */
  public int begin() {
    addKeepers();
    choose();
    return tell();
  }

  /**
   * Tells whoever could not be told before, and has dropped keepers forget the nodes that have
   * moved.
   *
   * @return a sentence about each other node
   */
  public List<String> advance() {
    call(_ -> AgentCall.REPORT);
    if (!wanted.keySet().containsAll(nodes().stream().map(NodeState::logId).toList())) {
      choose();
    }
    var _ = tell();
    List<String> left = new ArrayList<>();
    List<Served> moved = new ArrayList<>();
    for (NodeState node : nodes()) {
      List<Endpoint> keepers = wanted.getOrDefault(node.logId(), List.of());
      node.whyNotAt(keepers)
          .ifPresentOrElse(left::add, () -> moved.add(node.leading().log().withKeepers(keepers)));
    }
    ask(machine -> new AgentCall(null, List.of(), List.of(), toForget(machine, moved)));
    return left;
  }

  private int tell() {
    List<Served> nodes =
        nodes().stream()
            .flatMap(node -> node.name().stream())
            .flatMap(name -> Stream.ofNullable(wanted.get(name.logId())).map(name::withKeepers))
            .toList();
    ask(machine -> new AgentCall(null, toServe(machine, nodes), List.of(), List.of()));
    long changed =
        machines.stream().flatMap(machine -> toUse(machine, nodes).stream()).distinct().count();
    ask(machine -> new AgentCall(null, List.of(), toUse(machine, nodes), List.of()));
    return (int) changed;
  }

  /** How many nodes have keepers on these machines, but no copy. */
  public long nodesElsewhere() {
    return machines.stream()
        .flatMap(machine -> on(machine, Role.KEEPER))
        .flatMap(keeper -> keeper.logs().stream())
        .map(Served::logId)
        .filter(log -> !wanted.containsKey(log))
        .distinct()
        .count();
  }

  /** Machines that have none get one, while that makes the lists longer or safer. */
  private void addKeepers() {
    List<Machine> keeping =
        new ArrayList<>(keepers().stream().map(Keeper::machine).distinct().toList());
    int planned = inventory.plannedKeepers();
    int count = machines.size() >= planned ? planned : KeeperCount.USUAL;
    List<Machine> added = new ArrayList<>();
    while (!new FailureDomains(machines).canKeepOn(keeping, count)) {
      added.add(
          machines.stream()
              .filter(machine -> !keeping.contains(machine))
              .min(
                  Comparator.<Machine>comparingLong(
                          one ->
                              keeping.stream()
                                  .map(Machine::site)
                                  .filter(one.site()::equals)
                                  .count())
                      .thenComparingLong(one -> on(one, Role.LEDGER).count()))
              .orElseThrow());
      keeping.add(added.getLast());
    }
    if (!added.isEmpty()) {
      call(
          machine ->
              added.contains(machine)
                  ? new AgentCall(
                      AgentCall.Size.of(Placement.laterKeeperOn(machine)),
                      List.of(),
                      List.of(),
                      List.of())
                  : AgentCall.REPORT);
    }
  }

  private void choose() {
    List<NodeState> nodes = nodes();
    var moves =
        new KeeperMoves(
            keepers(),
            inventory.agents().values().stream()
                .map(card -> card.address().host())
                .collect(toSet()),
            inventory.plannedKeepers(),
            nodes.stream().map(node -> node.leading().log().keepers()).toList());
    for (NodeState node : nodes) {
      Set<Machine> own = node.copies().stream().map(Copy::machine).collect(toSet());
      wanted.put(node.logId(), moves.listFor(node.leading().log().keepers(), own));
    }
  }

  private List<Served> toServe(Machine machine, List<Served> nodes) {
    return nodes.stream()
        .filter(node -> on(machine, Role.KEEPER).anyMatch(keeper -> isToBeTold(keeper, node)))
        .toList();
  }

  /** A keeper whose disk is lost asks those that its config names, so they must be the new ones. */
  static boolean isToBeTold(Entry keeper, Served node) {
    return Rewiring.lists(node.keepers(), keeper.card())
        && keeper.logs().stream()
            .filter(known -> isSame(known, node))
            .noneMatch(known -> peersOf(keeper, known).equals(peersOf(keeper, node)));
  }

  private static boolean isSame(Served one, Served other) {
    return one.logId().equals(other.logId()) && one.fingerprint().equals(other.fingerprint());
  }

  private static Set<Endpoint> peersOf(Entry keeper, Served node) {
    return node.keepers().stream()
        .filter(peer -> !peer.fingerprint().equals(keeper.card().fingerprint()))
        .collect(toSet());
  }

  /** An agent of 0.9.0 gives its keepers the identity of each copy whose list it changes. */
  private List<Served> toUse(Machine machine, List<Served> nodes) {
    List<Served> here = on(machine, Role.NODE).map(node -> node.logs().getFirst()).toList();
    return nodes.stream()
        .filter(
            node ->
                here.stream()
                    .anyMatch(now -> isSame(now, node) && !now.keepers().equals(node.keepers())))
        .toList();
  }

  /** By the identities that its keepers have, which may have been replaced since. */
  private List<Fingerprint> toForget(Machine machine, List<Served> moved) {
    List<Entry> keepers = on(machine, Role.KEEPER).toList();
    Set<Fingerprint> dropped =
        moved.stream()
            .filter(
                node ->
                    keepers.stream().noneMatch(one -> Rewiring.lists(node.keepers(), one.card())))
            .map(Served::logId)
            .collect(toSet());
    return keepers.stream()
        .flatMap(one -> one.logs().stream())
        .filter(known -> dropped.contains(known.logId()))
        .map(Served::fingerprint)
        .distinct()
        .toList();
  }

  private List<Keeper> keepers() {
    return machines.stream()
        .flatMap(machine -> on(machine, Role.KEEPER).map(one -> new Keeper(one.card(), machine)))
        .toList();
  }

  private List<NodeState> nodes() {
    Map<Fingerprint, List<Served>> atKeepers =
        machines.stream()
            .flatMap(machine -> on(machine, Role.KEEPER))
            .flatMap(keeper -> keeper.logs().stream())
            .collect(groupingBy(Served::logId));
    return machines.stream()
        .flatMap(machine -> on(machine, Role.NODE).map(node -> new Copy(machine, node)))
        .collect(groupingBy(copy -> copy.log().logId(), LinkedHashMap::new, toList()))
        .entrySet()
        .stream()
        .map(
            each ->
                new NodeState(each.getValue(), atKeepers.getOrDefault(each.getKey(), List.of())))
        .toList();
  }

  private Stream<Entry> on(Machine machine, Role role) {
    return requireNonNull(reports.get(machine)).all(role);
  }

  /** Calls nobody if there is nothing to edit. */
  private void ask(Function<Machine, AgentCall> edits) {
    if (!machines.stream().map(edits).allMatch(AgentCall.REPORT::equals)) {
      call(edits);
    }
  }

  private void call(Function<Machine, AgentCall> calls) {
    reports = agents.call(machines, calls);
    String failures =
        reports.entrySet().stream()
            .filter(each -> each.getValue().failure() != null)
            .map(each -> "%s (%s)".formatted(each.getKey().name(), each.getValue().failure()))
            .collect(joining(", "));
    if (!failures.isEmpty()) {
      throw new Unanswered("There is no whole report from " + failures + ".");
    }
  }
}
