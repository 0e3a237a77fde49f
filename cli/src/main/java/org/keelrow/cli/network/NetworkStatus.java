package org.keelrow.cli.network;

import static java.util.stream.Collectors.toSet;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.keelrow.cli.text.Screen;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Words;
import org.keelrow.deploy.Agents;
import org.keelrow.deploy.Condition;
import org.keelrow.deploy.Inventory;
import org.keelrow.deploy.Machine;
import org.keelrow.deploy.MachineReport;
import org.keelrow.ledger.client.Census;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Problem;
import org.keelrow.net.ProcessConfig.Role;
import org.keelrow.net.ProcessConfig.Served;

/**
 * How all of an operator's machines are doing. The components' names are those of the JSON.
 *
 * @param nodesElsewhere the identities of the nodes that their keepers serve, and that none reports
 */
record NetworkStatus(List<MachineState> machines, List<String> nodesElsewhere) {
  /** The failure says why it has not answered in full, and is otherwise empty. */
  record MachineState(String name, String failure, List<ProcessState> processes) {
    static MachineState of(String name, MachineReport report) {
      return new MachineState(
          name,
          Objects.requireNonNullElse(report.failure(), ""),
          report.processes().stream().map(ProcessState::of).toList());
    }

    boolean canWork() {
      return failure.isEmpty() && processes.stream().allMatch(ProcessState::ready);
    }
  }

  record ProcessState(
      String name,
      String role,
      String state,
      boolean ready,
      String version,
      List<Problem> problems) {
    static ProcessState of(MachineReport.Entry process) {
      Condition condition = process.condition();
      return new ProcessState(
          process.name(),
          Words.of(process.role()),
          LocalCommands.inAWord(condition),
          condition.isReady(),
          condition.version(),
          condition.problems());
    }
  }

  static NetworkStatus ask(Inventory inventory) {
    try (Agents agents = new Agents(inventory)) {
      return of(agents.reports(inventory.machines()));
    }
  }

  static NetworkStatus of(Map<Machine, MachineReport> reports) {
    return new NetworkStatus(
        reports.entrySet().stream()
            .map(each -> MachineState.of(each.getKey().name(), each.getValue()))
            .toList(),
        nodesElsewhere(reports.values()));
  }

  private static List<String> nodesElsewhere(Collection<MachineReport> reports) {
    Set<Fingerprint> here = logsOf(Role.NODE, reports).map(Served::logId).collect(toSet());
    return logsOf(Role.KEEPER, reports)
        .filter(node -> !here.contains(node.logId()))
        .map(node -> node.fingerprint().brief())
        .distinct()
        .toList();
  }

  private static Stream<Served> logsOf(Role role, Collection<MachineReport> reports) {
    return reports.stream()
        .flatMap(report -> report.processes().stream())
        .filter(process -> process.role() == role)
        .flatMap(process -> process.logs().stream());
  }

  boolean canWork() {
    return machines.stream().allMatch(MachineState::canWork);
  }

  void show(Screen screen) {
    Table table = Table.of("machine", "process", "state", "version");
    for (MachineState machine : machines) {
      if (!machine.failure.isEmpty() && machine.processes.isEmpty()) {
        table.row(machine.name, "", "no report", "");
      }
      machine.processes.forEach(one -> table.row(machine.name, one.name, one.state, one.version));
    }
    screen.show(table, "No machine has a process.");
    machines.forEach(machine -> showProblems(machine, screen));
    if (!nodesElsewhere.isEmpty()) {
      screen.say(
          "Nodes that these keepers serve, and that no machine here reports: %s."
              .formatted(Census.Some.of(nodesElsewhere).inWords()));
    }
    screen.say(
        "Machines that can do their job: %d of %d."
            .formatted(machines.stream().filter(MachineState::canWork).count(), machines.size()));
  }

  private static void showProblems(MachineState machine, Screen screen) {
    if (!machine.failure.isEmpty()) {
      screen.say(
          Words.plain(
              machine.processes.isEmpty()
                  ? "%s gives no report: %s.".formatted(machine.name, machine.failure)
                  : "On %s, %s.".formatted(machine.name, machine.failure)));
    }
    for (ProcessState process : machine.processes) {
      for (Problem problem : process.problems) {
        screen.say(Words.plain(LocalCommands.line(process.name + " on " + machine.name, problem)));
      }
    }
  }
}
