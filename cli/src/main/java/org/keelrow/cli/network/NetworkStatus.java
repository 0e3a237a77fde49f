package org.keelrow.cli.network;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.keelrow.cli.text.Screen;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Words;
import org.keelrow.deploy.Agents;
import org.keelrow.deploy.Condition;
import org.keelrow.deploy.Inventory;
import org.keelrow.deploy.Machine;
import org.keelrow.deploy.MachineReport;
import org.keelrow.net.Problem;

/** How all of an operator's machines are doing. The components' names are those of the JSON. */
record NetworkStatus(List<MachineState> machines) {
  /** The failure says why it has not answered, and is otherwise empty. */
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
            .toList());
  }

  boolean canWork() {
    return machines.stream().allMatch(MachineState::canWork);
  }

  void show(Screen screen) {
    Table table = Table.of("machine", "process", "state", "version");
    for (MachineState machine : machines) {
      if (!machine.failure.isEmpty()) {
        table.row(machine.name, "", "no report", "");
      }
      machine.processes.forEach(one -> table.row(machine.name, one.name, one.state, one.version));
    }
    screen.show(table, "No machine has a process.");
    machines.forEach(machine -> showProblems(machine, screen));
    screen.say(
        "Machines that can do their job: %d of %d."
            .formatted(machines.stream().filter(MachineState::canWork).count(), machines.size()));
  }

  private static void showProblems(MachineState machine, Screen screen) {
    if (!machine.failure.isEmpty()) {
      screen.say(Words.plain("%s gives no report: %s.".formatted(machine.name, machine.failure)));
    }
    for (ProcessState process : machine.processes) {
      for (Problem problem : process.problems) {
        screen.say(Words.plain(LocalCommands.line(process.name + " on " + machine.name, problem)));
      }
    }
  }
}
