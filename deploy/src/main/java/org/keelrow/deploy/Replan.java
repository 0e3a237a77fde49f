package org.keelrow.deploy;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.keelrow.deploy.KeeperMoves.Keeper;
import org.keelrow.deploy.MachineReport.Entry;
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

  /** One copy of a node. */
  public record Copy(Machine machine, Entry process) {
    Served log() {
      return process.logs().getFirst();
    }

    public boolean serves() {
      return process.condition().serves();
    }

    boolean hasMoved() {
      return serves()
          && process.condition().problems().stream()
              .noneMatch(problem -> problem.cause().equals("keeper_change"));
    }
  }

  private final Inventory inventory;
  private final Agents agents;
  private final List<Machine> machines;
  private final Map<Fingerprint, Served> wanted = new LinkedHashMap<>();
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
    call(machine -> new AgentCall(null, toServe(machine), List.of(), List.of()));
    long changed = machines.stream().flatMap(machine -> toUse(machine).stream()).distinct().count();
    call(machine -> new AgentCall(null, List.of(), toUse(machine), List.of()));
    return (int) changed;
  }

  /**
   * Has dropped keepers forget the nodes that have moved.
   *
   * @return the others, each by the copy that serves if one does
   */
  public List<Copy> advance() {
    call(_ -> AgentCall.REPORT);
    List<Copy> nodes = copies().values().stream().map(Replan::leading).toList();
    List<Served> moved = nodes.stream().filter(Copy::hasMoved).map(Copy::log).toList();
    if (machines.stream().anyMatch(machine -> !toForget(machine, moved).isEmpty())) {
      call(machine -> new AgentCall(null, List.of(), List.of(), toForget(machine, moved)));
    }
    return nodes.stream().filter(node -> !node.hasMoved()).toList();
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
    Map<Fingerprint, List<Copy>> nodes = copies();
    var moves =
        new KeeperMoves(
            keepers(),
            inventory.agents().values().stream()
                .map(card -> card.address().host())
                .collect(toSet()),
            inventory.plannedKeepers(),
            nodes.values().stream().map(node -> leading(node).log().keepers()).toList());
    nodes.forEach(
        (log, copies) -> {
          Served now = leading(copies).log();
          Set<Machine> own = copies.stream().map(Copy::machine).collect(toSet());
          wanted.put(log, now.withKeepers(moves.listFor(now.keepers(), own)));
        });
  }

  private List<Served> toServe(Machine machine) {
    return wanted.values().stream()
        .filter(node -> on(machine, Role.KEEPER).anyMatch(keeper -> isToBeTold(keeper, node)))
        .toList();
  }

  /** A keeper whose disk is lost asks those that its config names, so they must be the new ones. */
  private static boolean isToBeTold(Entry keeper, Served node) {
    return Rewiring.lists(node.keepers(), keeper.card())
        && keeper.logs().stream()
            .filter(known -> known.logId().equals(node.logId()))
            .noneMatch(known -> peersOf(keeper, known).equals(peersOf(keeper, node)));
  }

  private static Set<Endpoint> peersOf(Entry keeper, Served node) {
    return node.keepers().stream()
        .filter(peer -> !peer.fingerprint().equals(keeper.card().fingerprint()))
        .collect(toSet());
  }

  private List<Served> toUse(Machine machine) {
    return on(machine, Role.NODE)
        .map(node -> node.logs().getFirst())
        .flatMap(
            now ->
                Stream.ofNullable(wanted.get(now.logId()))
                    .filter(next -> !next.keepers().equals(now.keepers())))
        .toList();
  }

  private List<Fingerprint> toForget(Machine machine, List<Served> moved) {
    List<Entry> keepers = on(machine, Role.KEEPER).toList();
    Set<Fingerprint> served =
        keepers.stream().flatMap(one -> one.logs().stream()).map(Served::logId).collect(toSet());
    return moved.stream()
        .filter(node -> served.contains(node.logId()))
        .filter(
            node -> keepers.stream().noneMatch(one -> Rewiring.lists(node.keepers(), one.card())))
        .map(Served::fingerprint)
        .toList();
  }

  private List<Keeper> keepers() {
    return machines.stream()
        .flatMap(machine -> on(machine, Role.KEEPER).map(one -> new Keeper(one.card(), machine)))
        .toList();
  }

  private Map<Fingerprint, List<Copy>> copies() {
    return machines.stream()
        .flatMap(machine -> on(machine, Role.NODE).map(node -> new Copy(machine, node)))
        .collect(groupingBy(copy -> copy.log().logId(), LinkedHashMap::new, toList()));
  }

  private static Copy leading(List<Copy> copies) {
    return Collections.max(copies, Comparator.comparing(Copy::serves));
  }

  private Stream<Entry> on(Machine machine, Role role) {
    return requireNonNull(reports.get(machine)).all(role);
  }

  private void call(Function<Machine, AgentCall> calls) {
    reports = agents.call(machines, calls);
    String failures =
        reports.entrySet().stream()
            .filter(each -> each.getValue().failure() != null)
            .map(each -> "%s (%s)".formatted(each.getKey().name(), each.getValue().failure()))
            .collect(joining(", "));
    if (!failures.isEmpty()) {
      throw new Unanswered("There is no report from " + failures + ".");
    }
  }
}
