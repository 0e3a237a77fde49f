package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Ports;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;

/** One machine's folder of real processes, which a test drives as its operator would. */
@Execution(CONCURRENT)
abstract class OnAMachineTestBase {
  static final Duration PATIENCE = Duration.ofMinutes(2);

  final Ports ports = Ports.reserve();
  @TempDir Path folder;

  @AfterEach
  void down() {
    keelrow("down").done();
    ports.close();
  }

  Outcome keelrow(String line) {
    return Outcome.of(line + " --dir " + folder);
  }

  /** For a new machine whose supervisor a test has launched itself. */
  void begin() throws Exception {
    await("the supervisor", () -> RunLock.isHeld(new Site(folder)));
    keelrow("up --begin");
  }

  /** Has the supervisor stop these processes in good order, and leave them down. */
  void takeAway(Home... homes) throws IOException {
    List<ProcessHandle> running =
        Stream.of(homes).flatMap(home -> RunLock.process(new Site(folder), home).stream()).toList();
    for (Home home : homes) {
      Files.move(home.configFile(), home.folder().resolve("held.toml"));
    }
    running.forEach(process -> process.onExit().join());
  }

  void bringBack(Home... homes) throws IOException {
    for (Home home : homes) {
      Files.move(home.folder().resolve("held.toml"), home.configFile());
    }
  }

  static void signal(String name, ProcessHandle process) throws Exception {
    assertThat(
            new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start().waitFor())
        .isZero();
  }

  void awaitStatus(int exit, String text) throws Exception {
    awaitOutput("status", exit, text);
  }

  void awaitOutput(String line, int exit, String text) throws Exception {
    long end = System.nanoTime() + PATIENCE.toNanos();
    Outcome outcome;
    do {
      Thread.sleep(100);
      outcome = keelrow(line);
    } while (!(outcome.exit() == exit && outcome.out().contains(text))
        && System.nanoTime() - end < 0);
    assertThat(outcome.out()).as(outcome.err()).contains(text);
    assertThat(outcome.exit()).as(outcome.out()).isEqualTo(exit);
  }

  /**
   * Repeats a request with an id and a short wait until it names its proposal, which a node does
   * only once that is saved. Every try must be left pending.
   */
  static String proposalOf(Callable<Outcome> request) throws Exception {
    Matcher named = Pattern.compile("second approval, as proposal (\\w+)").matcher("");
    await("a proposal", () -> named.reset(request.call().failed(3)).find());
    return named.group(1);
  }

  static void await(String what, Callable<Boolean> done) throws Exception {
    long end = System.nanoTime() + PATIENCE.toNanos();
    while (!done.call()) {
      assertThat(System.nanoTime() - end).as("time past the limit for " + what).isNegative();
      Thread.sleep(50);
    }
  }
}
