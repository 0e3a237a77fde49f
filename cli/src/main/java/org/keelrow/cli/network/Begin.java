package org.keelrow.cli.network;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Screen;
import org.keelrow.deploy.Agents;
import org.keelrow.deploy.Beginning;
import org.keelrow.deploy.Condition;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Inventory;
import org.keelrow.deploy.Machine;
import org.keelrow.deploy.MachineReport;
import org.keelrow.deploy.Site;
import org.keelrow.net.ProcessConfig.Role;
import org.keelrow.net.Version;

/** {@code up --begin}: an operator's word that processes are new, which no disk can show. */
public final class Begin {
  private static final Duration ROUND = Duration.ofSeconds(1);

  private Begin() {}

  /** Starts a machine unless it runs, and tells its nodes and replicas. */
  public static void on(Site site, Screen screen) {
    Beginning machine = new Beginning(site);
    boolean hasLedgerRun = machine.hasSeenTheLedger();
    Runnable check = Background.launch(site);
    if (hasLedgerRun && Background.ledgerWaitsToBegin(site, check)) {
      throw ledgerIsLost();
    }
    tell(site, machine.homesOf(Beginning.roles(hasLedgerRun)), check, screen);
  }

  /** The same for one node that has just been made. */
  static void on(Site site, Home node, Screen screen) {
    tell(site, List.of(node), Background.launch(site), screen);
  }

  /** Tells every machine of a network. They must be running, or start within two minutes. */
  static NetworkStatus everywhere(Inventory inventory) {
    long started = System.nanoTime();
    try (Agents agents = new Agents(inventory)) {
      while (true) {
        Map<Machine, MachineReport> reports = agents.begin(inventory.machines(), List.of());
        boolean hasLedgerRun = reports.values().stream().anyMatch(MachineReport::sawLedger);
        if (hasLedgerRun && replicasIn(reports.values()).anyMatch(Condition::waitsToBegin)) {
          throw ledgerIsLost();
        }
        if (reports.values().stream().allMatch(Begin::isAtRest)
            || System.nanoTime() - started > Background.START_PATIENCE.toNanos()) {
          return NetworkStatus.of(reports);
        }
        if (!hasLedgerRun || replicasIn(reports.values()).anyMatch(Condition::isReady)) {
          var _ = agents.begin(inventory.machines(), Beginning.roles(hasLedgerRun));
        }
        LockSupport.parkNanos(ROUND.toNanos());
      }
    }
  }

  private static void tell(Site site, List<Home> homes, Runnable check, Screen screen) {
    List<Home> untold = new ArrayList<>(homes);
    long started = System.nanoTime();
    while (!untold.isEmpty() && System.nanoTime() - started < Background.START_PATIENCE.toNanos()) {
      check.run();
      for (Home home : List.copyOf(untold)) {
        Condition before = Condition.of(site, home);
        if (before.runs() && Beginning.tell(home.config())) {
          untold.remove(home);
        } else if (before.isSettled() || isOfAnotherRelease(before)) {
          untold.remove(home);
          noteUntold(home, screen);
        }
      }
      LockSupport.parkNanos(Background.POLL.toNanos());
    }
    untold.forEach(home -> noteUntold(home, screen));
  }

  private static boolean isOfAnotherRelease(Condition process) {
    return !process.version().isEmpty() && !process.version().equals(Version.CURRENT);
  }

  private static void noteUntold(Home home, Screen screen) {
    screen.note(home.name() + " could not be told to begin. See " + home.log() + ".");
  }

  private static Stream<Condition> replicasIn(Collection<MachineReport> reports) {
    return reports.stream()
        .flatMap(report -> report.processes().stream())
        .filter(process -> process.role() == Role.LEDGER)
        .map(MachineReport.Entry::condition);
  }

  private static boolean isAtRest(MachineReport report) {
    return report.failure() == null
        && report.processes().stream()
            .map(MachineReport.Entry::condition)
            .allMatch(condition -> condition.isSettled() && !condition.waitsToBegin());
  }

  private static Failure ledgerIsLost() {
    return Failure.refused(
        "Nothing was begun. The replicas have no ledger, but a node or keeper has seen it run. Mount"
            + " or restore the replicas' disks.");
  }
}
