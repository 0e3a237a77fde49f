package org.keelrow.cli.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.management.OperatingSystemMXBean;
import java.io.FileDescriptor;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Screen;
import org.keelrow.cli.text.Table;
import org.keelrow.deploy.Condition;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;
import org.keelrow.deploy.Supervisor;
import org.keelrow.deploy.Upgrade;
import org.keelrow.ledger.client.KnownSeats;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Problem;
import org.keelrow.net.Version;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Keeping a machine's share running. */
public final class RunCommands {

  private RunCommands() {}

  @Command(description = "Run a machine's processes in the foreground, and restart what dies")
  static void run(
      @Parameters(paramLabel = "DIR", description = "The machine's folder") Path folder,
      @Option(names = "--print-logs", description = "Repeat the processes' logs on standard output")
          boolean printLogs,
      @Option(
              names = "--fit-memory",
              description =
                  "Give the heaps half of the machine's memory, or of its container's limit, in the ratio of their jvm.toml")
          boolean fitMemory,
      @Option(
              names = "--probe-port",
              paramLabel = "PORT",
              description = "Serve /health and /ready for the whole machine, on every address")
          @Nullable Integer probePort)
      throws InterruptedException {
    if (probePort != null && (probePort < 1 || probePort > 65_535)) {
      throw Failure.refused("A port is from 1 to 65535.");
    }
    Site site = new Site(folder);
    Supervisor supervisor = new Supervisor(site);
    // A stalled collector of logs must not hold up restarts.
    var out = new DroppingOutput(FileDescriptor.out);
    var err = new DroppingOutput(FileDescriptor.err);
    System.setErr(err.printing());
    if (printLogs) {
      supervisor.echoLogsTo(out.printing()::println);
    }
    if (fitMemory) {
      supervisor.shareMemory(
          ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
              >> 20);
    }
    if (probePort != null) {
      supervisor.serveProbesAt(probePort);
    }
    FirstTraining.schedule(site);
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  supervisor.stop();
                  out.drain();
                  err.drain();
                }));
    supervisor.run();
  }

  @Command(
      description =
          "Convert this machine's folder from an earlier release. It is safe to interrupt and repeat")
  static void upgrade(@Mixin SiteOption folder, @Mixin Screen screen) {
    Site site = folder.existing();
    if (RunLock.isHeld(site)) {
      throw Failure.refused("This machine is running. Stop it with 'keelrow down' first.");
    }
    new Upgrade(
            site,
            change -> {
              screen
                  .effects()
                  .sending("Some of it is converted. Put that right, and run it again.");
              screen.say(change);
            })
        .convertAll();
    screen.say(site.folder() + " is ready for " + Version.CURRENT + ".");
  }

  @Command(
      description =
          "Restart one process, so that it reads its config again, and wait until it serves")
  static void restart(
      @Parameters(paramLabel = "PROCESS", description = "As 'keelrow status' names it") String name,
      @Mixin SiteOption folder,
      @Mixin Screen screen) {
    Site site = folder.existing();
    Home home = folder.home(name);
    if (!RunLock.isHeld(site)) {
      throw Failure.refused("This machine is not running. Start it with 'keelrow up'.");
    }
    requireThatItCanStart(site, home);
    List<String> before = RunLock.lastStarted(home);
    if (RunLock.isHidden(site)) {
      Condition now = Condition.of(site, home);
      if (now.runs() && now.version().isEmpty()) {
        throw Failure.refused(
            "%s is left as it is. It %s. Restart it from there.".formatted(name, now.why()));
      }
      RunLock.askToStop(home);
    } else {
      RunLock.hurry(home);
      RunLock.process(site, home).ifPresent(RunCommands::end);
    }
    awaitRestart(site, home, before, screen);
  }

  /** Waits until the supervisor has started another process than that one, and it serves. */
  static void awaitRestart(Site site, Home home, List<String> before, Screen screen) {
    String name = home.name();
    Background.await(
        () -> !RunLock.lastStarted(home).equals(before),
        Supervisor.LONGEST_PAUSE.plus(Supervisor.STOP_PATIENCE),
        name + " has not been started again. The output of 'keelrow run', or run.log, says why.");
    Condition next = Background.awaitSettled(site, home, () -> {});
    if (!next.isReady()) {
      throw new Failure(Failure.Exit.UNAVAILABLE, name + " has restarted, but " + next.why() + ".");
    }
    screen.say(
        next.version().isEmpty()
            ? name + " has restarted. It " + next.why() + "."
            : name
                + (next.standsBy() ? " has restarted, and is the standby." : " is serving again."));
  }

  private static void requireThatItCanStart(Site site, Home home) {
    Background.await(
        () -> {
          List<Problem> obstacles = Condition.of(site, home).obstaclesToAStart();
          for (Problem obstacle : obstacles) {
            if (obstacle.kind() == Problem.Kind.FAULT) {
              throw Failure.refused(
                  "%s is left as it is. It %s.".formatted(home.name(), obstacle.detail()));
            }
          }
          return obstacles.isEmpty();
        },
        Background.START_PATIENCE,
        home.name() + " is still checking its keys file, and is left as it is.");
  }

  /** A frozen process never acts on the first signal. */
  static void end(ProcessHandle process) {
    process.destroy();
    process
        .onExit()
        .completeOnTimeout(process, Supervisor.STOP_PATIENCE.toMillis(), MILLISECONDS)
        .join();
    process.destroyForcibly();
  }

  @Command(
      description =
          "List the cards of this machine's processes, and of the keepers and replicas that they use")
  static void cards(@Mixin SiteOption folder, @Mixin Screen screen) {
    Map<Endpoint, String> known = new LinkedHashMap<>();
    List<Home> homes = folder.existing().homes();
    homes.forEach(home -> known.put(home.card(), home.name()));
    for (Home home : homes) {
      KnownSeats.of(home.config())
          .seats()
          .replicas()
          .forEach(replica -> known.putIfAbsent(replica, "(a replica)"));
      home.config().keepers().forEach(keeper -> known.putIfAbsent(keeper, "(a keeper)"));
    }
    Table table = Table.facts();
    known.forEach((endpoint, name) -> table.row(name, Cards.of(endpoint)));
    screen.show(table);
  }
}
