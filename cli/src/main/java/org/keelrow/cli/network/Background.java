package org.keelrow.cli.network;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.keelrow.cli.text.Failure;
import org.keelrow.deploy.Beginning;
import org.keelrow.deploy.Condition;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Jvm;
import org.keelrow.deploy.Resources;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;
import org.keelrow.deploy.Supervisor;
import org.keelrow.deploy.TextFiles;
import org.keelrow.ledger.client.Census;
import org.keelrow.net.Problem;
import org.keelrow.net.ProcessConfig.Role;

/** A site whose supervisor, {@code keelrow run}, outlives the command that started it. */
public final class Background {
  public static final Duration START_PATIENCE = Duration.ofMinutes(2);

  static final Duration POLL = Duration.ofMillis(100);

  /** Job control gives it a process group of its own, which Ctrl-C in this terminal misses. */
  private static final String DETACH = "set -m; nohup \"$@\" >>\"$0\" 2>&1 </dev/null & echo $!";

  private Background() {}

  /**
   * Starts the supervisor unless there is one, and waits until every process serves or has a fault.
   */
  public static void start(Site site) {
    Runnable check = launch(site);
    if (!ledgerWaitsToBegin(site, check)) {
      for (Home home : site.homes()) {
        awaitSettled(site, home, check);
      }
    }
  }

  /** Waits for this machine's replicas. If they wait to begin, nothing else can become ready. */
  static boolean ledgerWaitsToBegin(Site site, Runnable check) {
    return new Beginning(site)
        .homesOf(List.of(Role.LEDGER)).stream()
            .anyMatch(replica -> awaitSettled(site, replica, check).waitsToBegin());
  }

  /** The same, but waits only until one process says how it is. */
  static void startUntilItAnswers(Site site, Home home) {
    Runnable check = launch(site);
    await(
        () -> {
          check.run();
          return !Condition.of(site, home).version().isEmpty();
        },
        START_PATIENCE,
        home.name() + " has not started yet. See " + home.log() + ".");
  }

  /** Gives a check that throws once the supervisor has failed. */
  static Runnable launch(Site site) {
    Path log = site.folder().resolve("run.log");
    Optional<ProcessHandle> started =
        RunLock.isHeld(site) ? Optional.empty() : detach(log, "run", site.folder().toString());
    return () -> {
      if (started.filter(ProcessHandle::isAlive).isEmpty() && !RunLock.isHeld(site)) {
        throw Failure.refused("The network did not start:\n" + TextFiles.tail(log));
      }
    };
  }

  /**
   * Waits until a process is ready, or waiting longer would not help.
   *
   * @param check runs before each look, and throws to end the wait
   */
  static Condition awaitSettled(Site site, Home home, Runnable check) {
    long started = System.nanoTime();
    return awaitSettled(
        home,
        () -> {
          check.run();
          return Condition.of(site, home);
        },
        () -> System.nanoTime() - started > START_PATIENCE.toNanos());
  }

  static Condition awaitSettled(Home home, Supplier<Condition> look, BooleanSupplier timeIsUp) {
    boolean hasRun = false;
    Condition stopped = null;
    while (true) {
      Condition now = look.get();
      if (waitsAtMostForMembers(now.problems())) {
        return now;
      }
      // A process that keeps stopping is silent during each new start, which would hide the cause.
      hasRun |= now.runs();
      if (hasRun && !now.runs()) {
        stopped = now;
      } else if (!now.version().isEmpty()) {
        stopped = null;
      }
      if (timeIsUp.getAsBoolean()) {
        throw new Failure(
            Failure.Exit.UNAVAILABLE,
            "%s is not ready yet, and goes on trying. It %s. See %s."
                .formatted(home.name(), requireNonNullElse(stopped, now).why(), home.log()));
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  /**
   * An upgrade's hold may last until an operator ends it, so it does not get a start's patience.
   */
  static boolean waitsAtMostForMembers(List<Problem> problems) {
    return problems.stream()
        .filter(problem -> problem.kind() == Problem.Kind.WAITING)
        .allMatch(problem -> problem.cause().equals(Census.UNDEFENDED));
  }

  /** Returns whether it was running. */
  static boolean stop(Site site) {
    if (!RunLock.isHeld(site)) {
      return false;
    }
    if (!RunLock.holder(site).map(ProcessHandle::destroy).orElse(false)) {
      RunLock.askToStop(site);
    }
    await(
        () -> !RunLock.isHeld(site),
        Supervisor.STOP_PATIENCE.multipliedBy(6),
        "The network has not stopped yet.");
    return true;
  }

  /** Runs another {@code keelrow} command, which goes on after this one. */
  public static Optional<ProcessHandle> detach(Path log, String... arguments) {
    List<String> command = new ArrayList<>(List.of("bash", "-c", DETACH, log.toString()));
    command.addAll(Jvm.command(Resources.LIGHT, "org.keelrow.cli.Keelrow", arguments));
    try (var pid = new ProcessBuilder(command).start().inputReader()) {
      return ProcessHandle.of(Long.parseLong(pid.readLine()));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot start " + arguments[0], e);
    }
  }

  public static void await(BooleanSupplier done, Duration patience, String otherwise) {
    long started = System.nanoTime();
    while (!done.getAsBoolean()) {
      if (System.nanoTime() - started > patience.toNanos()) {
        throw new Failure(Failure.Exit.UNAVAILABLE, otherwise);
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }
}
