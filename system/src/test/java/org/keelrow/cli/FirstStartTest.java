package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.cli.network.Background;
import org.keelrow.deploy.Folders;
import org.keelrow.deploy.Inventory;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.Machine;
import org.keelrow.deploy.Ports;
import org.keelrow.deploy.Site;

/** A planned network of two machines, one of which has the replicas, begins once and only once. */
class FirstStartTest {
  private static final Machine LEDGER = Machine.parse("127.0.0.1:1", 1, 4);
  private static final Machine DESKS = Machine.parse("127.0.0.1:2", 1, 4);

  private final Ports ports = Ports.reserve();
  @TempDir Path folder;

  @AfterEach
  void down() {
    Hosts.onEach(machines(), "down").forEach(Outcome::done);
    ports.close();
  }

  @Test
  void noFolderThatGoesBackToThePlanBeginsAgainUnasked() throws Exception {
    plan();
    runUntilWaiting("ledger-0", "ledger-1", "ledger-2", "alice", "bob");
    assertThat(Hosts.on(site(LEDGER), "up").out()).contains("keelrow up --begin. [not_begun]");

    everywhere("up --begin").done();
    Hosts.on(site(DESKS), "transfer bob 1,000 --as alice").done();
    everywhere("up --begin").done();
    String paid = Hosts.on(site(DESKS), "money --as bob").done();

    Hosts.onEach(machines(), "down").forEach(Outcome::done);
    swap(LEDGER);
    swap(DESKS);
    runUntilWaiting("ledger-0", "ledger-1", "ledger-2", "alice", "bob");

    Hosts.onEach(machines(), "down").forEach(Outcome::done);
    swap(DESKS);
    runUntilWaiting("ledger-0", "ledger-1", "ledger-2");
    Hosts.awaitNo(() -> everywhere("status").out().contains("no report") ? "an agent" : "");
    assertThat(everywhere("up --begin").failed(1)).contains("has seen it run");

    Hosts.on(site(LEDGER), "down").done();
    swap(LEDGER);
    Hosts.on(site(LEDGER), "up").done();
    assertThat(Hosts.insist(site(DESKS), "money --as bob")).isEqualTo(paid);
  }

  private void plan() {
    Layout.write(
        TwoDesks.blueprint(ports, 1_000_000),
        server -> site(server.name().startsWith("ledger") ? LEDGER : DESKS));
    new Inventory(folder.resolve("operator"))
        .create(Map.of(LEDGER, ports.next(), DESKS, ports.next()), 4, folder);
    for (Machine machine : List.of(LEDGER, DESKS)) {
      Folders.copy(site(machine).folder(), aside(machine));
    }
  }

  private void runUntilWaiting(String... processes) throws Exception {
    for (Site site : machines()) {
      var _ = Background.detach(site.folder().resolve("run.log"), "run", "" + site.folder());
    }
    Hosts.awaitNo(
        () -> {
          String status = everywhere("status").out();
          return List.of(processes).stream().allMatch(name -> waits(name, status)) ? "" : status;
        });
  }

  private static boolean waits(String process, String status) {
    return status.lines().anyMatch(line -> line.matches(process + " on .*\\[not_begun]"));
  }

  /** Exchanges its folder for the one that is put aside, as a volume's mount does. */
  private void swap(Machine machine) throws IOException {
    Path was = Files.move(site(machine).folder(), folder.resolve("was"));
    Files.move(aside(machine), site(machine).folder());
    Files.move(was, aside(machine));
  }

  private Outcome everywhere(String line) {
    return Outcome.of(line + " --all " + folder.resolve("operator"));
  }

  private List<Site> machines() {
    return List.of(site(LEDGER), site(DESKS));
  }

  private Site site(Machine machine) {
    return new Site(folder.resolve(machine.name()));
  }

  private Path aside(Machine machine) {
    return folder.resolve(machine.name() + "-aside");
  }
}
