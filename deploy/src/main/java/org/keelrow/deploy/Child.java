package org.keelrow.deploy;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Causes;
import org.keelrow.net.ProcessConfig;

/**
 * One replica, keeper or node as an operating-system process, through any number of restarts. It
 * never outlives this JVM, however that ends. Any thread may call any method.
 */
public final class Child {
  /**
   * Requests come before the optimising compiler, which is busy after a start and at each new kind
   * of work. The JVM's own flag would also hold back the quick compiler, and leave code
   * interpreted.
   */
  private static final String LOWER_THE_OPTIMISER =
      """
      while cd /proc/$0/task && ! grep -qs '^C1 Compiler' */comm; do sleep 0.2; done; sleep 0.1
      n=$(($(nice) + 7))
      for t in $(grep -ls '^C2 Compiler' */comm); do renice -n $n -p "${t%/comm}"; done
      """;

  private static final int EXIT_FENCED = 3;

  private final Home home;
  private final ProcessConfig config;
  private final Function<ProcessConfig, Process> launcher;
  private @Nullable Process process;
  private Duration earlierCpu = Duration.ZERO;
  private Duration latestCpu = Duration.ZERO;
  private long earlierWritten;
  private long latestWritten;

  public Child(Home home) {
    this(home, config -> launch(home, home.resources(), config.role()));
  }

  Child(Home home, Resources resources) {
    this(home, config -> launch(home, resources, config.role()));
  }

  Child(Home home, Function<ProcessConfig, Process> launcher) {
    this.launcher = launcher;
    this.home = home;
    this.config = home.config();
  }

  public String name() {
    return home.name();
  }

  public Home home() {
    return home;
  }

  /** Its config as it was when this object was made. */
  public ProcessConfig config() {
    return config;
  }

  /** Starts it unless it runs, and does not wait for it. Its output is appended to its log. */
  public synchronized void start() {
    if (isAlive()) {
      return;
    }
    earlierCpu = earlierCpu.plus(latestCpu);
    latestCpu = Duration.ZERO;
    earlierWritten += latestWritten;
    latestWritten = 0;
    process = launcher.apply(config);
    Tethered.shell(LOWER_THE_OPTIMISER, process.pid());
  }

  public synchronized boolean isAlive() {
    return process != null && process.isAlive();
  }

  /** Whether it stopped because another copy of it has taken over at its keepers. */
  public synchronized boolean wasFenced() {
    return process != null && !process.isAlive() && process.exitValue() == EXIT_FENCED;
  }

  /** The id of its latest process, or 0 before the first. */
  public synchronized long pid() {
    return process == null ? 0 : process.pid();
  }

  /** SIGKILL. Returns once it is gone. */
  public synchronized void kill() {
    if (process != null) {
      cpu();
      process.destroyForcibly().onExit().join();
    }
  }

  /** SIGSTOP. */
  public void pause() {
    signal("STOP");
  }

  /** SIGCONT. */
  public void resume() {
    signal("CONT");
  }

  /** SIGTERM, then SIGKILL if it has not gone in time. */
  public synchronized void stop(Duration patience) {
    if (process != null) {
      cpu();
      process.destroy();
      process.onExit().completeOnTimeout(process, patience.toMillis(), MILLISECONDS).join();
      kill();
    }
  }

  /** Kills it and deletes its data. Its keys and config stay. */
  public synchronized void wipe() {
    kill();
    Folders.delete(home.data());
  }

  /** User and system time of all its runs. Of one that died by itself, up to the last call. */
  public synchronized Duration cpu() {
    if (process != null && process.isAlive()) {
      latestCpu = process.info().totalCpuDuration().orElse(latestCpu);
    }
    return earlierCpu.plus(latestCpu);
  }

  /** Resident bytes as Linux counts them; 0 while it is down, and on other systems. */
  public synchronized long rssBytes() {
    return figure("status", "VmRSS:") * 1024;
  }

  /** Bytes that all its runs have sent to disk, as Linux counts them; 0 on other systems. */
  public synchronized long writtenBytes() {
    latestWritten = Math.max(latestWritten, figure("io", "write_bytes:"));
    return earlierWritten + latestWritten;
  }

  private long figure(String file, String label) {
    if (!isAlive()) {
      return 0;
    }
    try {
      return Files.readAllLines(Path.of("/proc/" + pid(), file)).stream()
          .filter(line -> line.startsWith(label))
          .mapToLong(line -> Long.parseLong(line.replaceAll("[^0-9]", "")))
          .sum();
    } catch (IOException gone) {
      return 0;
    }
  }

  private static Process launch(Home home, Resources resources, ProcessConfig.Role role) {
    try {
      return Tethered.start(
          Jvm.command(home, resources, Installation.current(), mainClass(role)),
          Redirect.appendTo(home.log().toFile()),
          home.folder());
    } catch (UncheckedIOException refused) {
      // The log's last line is what 'status' shows of a process that is down.
      String line = "The system did not start it: " + Causes.inWords(refused) + "\n";
      try {
        Files.writeString(home.log(), line, CREATE, APPEND);
      } catch (IOException e) {
        refused.addSuppressed(e);
      }
      throw refused;
    }
  }

  private static String mainClass(ProcessConfig.Role role) {
    return switch (role) {
      case LEDGER -> "org.keelrow.ledger.LedgerMain";
      case KEEPER -> "org.keelrow.keeper.KeeperMain";
      case NODE -> "org.keelrow.node.NodeMain";
    };
  }

  private synchronized void signal(String name) {
    if (isAlive()) {
      Tethered.shell("kill -" + name + " \"$0\"", pid()).onExit().join();
    }
  }
}
