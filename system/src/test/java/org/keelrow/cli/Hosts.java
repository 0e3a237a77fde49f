package org.keelrow.cli;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.cli.OnAMachineTestBase.PATIENCE;

import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.keelrow.deploy.Condition;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;
import org.keelrow.net.Endpoint;
import org.keelrow.net.ProcessConfig.Role;

/** Several machines, each with its own supervisor, whose folders lie side by side. */
record Hosts(Path folder) {
  Site machine(String name) {
    return new Site(folder.resolve(name));
  }

  List<Site> machines() {
    return Stream.of(requireNonNull(folder.toFile().list()))
        .sorted()
        .filter(name -> !name.equals("invitation"))
        .map(this::machine)
        .filter(Site::exists)
        .toList();
  }

  static Site machineOf(Home process) {
    return new Site(process.folder().resolve(".."));
  }

  static Outcome on(Site machine, String line) {
    return Outcome.of(line + " --dir " + machine.folder());
  }

  static List<Outcome> onEach(List<Site> machines, String line) {
    return machines.stream()
        .gather(Gatherers.mapConcurrent(machines.size(), machine -> on(machine, line)))
        .toList();
  }

  /** A machine may have to wait for others, so only {@link #awaitRest} judges. */
  static void up(List<Site> machines) {
    assertThat(onEach(machines, "up")).allMatch(started -> List.of(0, 4).contains(started.exit()));
  }

  /** Repeats a command while it is pending or finds nobody ready, as it may just after a crash. */
  static String insist(Site machine, String line) throws InterruptedException {
    return insist(line + " --dir " + machine.folder());
  }

  static String insist(String line) throws InterruptedException {
    long end = System.nanoTime() + PATIENCE.toNanos();
    Outcome outcome = Outcome.of(line);
    while (List.of(3, 4).contains(outcome.exit()) && System.nanoTime() - end < 0) {
      Thread.sleep(200);
      outcome = Outcome.of(line);
    }
    return outcome.done();
  }

  /** Kills one process, which its supervisor starts again. */
  void crash(int number) {
    List<Home> all = machines().stream().flatMap(machine -> machine.homes().stream()).toList();
    Home victim = all.get(number % all.size());
    RunLock.process(machineOf(victim), victim)
        .filter(ProcessHandle::destroyForcibly)
        .ifPresent(process -> process.onExit().join());
  }

  static String troubles(Site machine) {
    StringBuilder found = new StringBuilder();
    for (Home home : RunLock.isHeld(machine) ? machine.homes() : List.<Home>of()) {
      Condition now = Condition.of(machine, home);
      if (!now.isReady()
          || (home.config().role() == Role.NODE
              && now.problems().stream()
                  .anyMatch(one -> one.cause().matches("(keeper|standby)_.*")))) {
        found.append(home.name()).append(' ').append(now.why()).append('\n');
      }
    }
    return found.toString();
  }

  static String metrics(Home keeper) {
    try {
      URI monitor = URI.create(Files.readString(keeper.data().resolve("monitor.url")));
      if (!monitor.isAbsolute()) {
        return ""; // The file is empty while the keeper has no monitor.
      }
      try (var page = monitor.resolve("/metrics").toURL().openStream()) {
        return new String(page.readAllBytes(), StandardCharsets.UTF_8);
      }
    } catch (IOException down) {
      return "";
    }
  }

  static void awaitNo(Callable<String> trouble) throws Exception {
    long end = System.nanoTime() + 2 * PATIENCE.toNanos();
    for (String found; !(found = trouble.call()).isEmpty(); Thread.sleep(200)) {
      assertThat(System.nanoTime() - end).as(found).isNegative();
    }
  }

  static String printed(String output, String command) {
    return output
        .lines()
        .map(String::strip)
        .filter(line -> line.startsWith("keelrow " + command))
        .findFirst()
        .orElseThrow()
        .substring("keelrow ".length());
  }

  static String cards(List<Home> homes) {
    return homes.stream().map(home -> card(home.endpoint())).collect(joining(","));
  }

  static String card(Endpoint endpoint) {
    return endpoint.fingerprint() + "@" + endpoint.address();
  }
}
