package org.keelrow.deploy;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.ConfigException;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Warnings;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a site's processes running. It starts a process whose folder appears, stops one whose
 * config goes, and restarts one that dies, waiting longer each time that it dies young.
 */
public final class Supervisor {
  /** How long a process gets to stop in good order. A kill loses nothing but time. */
  public static final Duration STOP_PATIENCE = Duration.ofSeconds(10);

  /** Between two starts of a process that keeps dying. */
  public static final Duration LONGEST_PAUSE = Duration.ofSeconds(30);

  private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);
  private static final Duration TICK = Duration.ofMillis(250);
  private static final Duration FIRST_PAUSE = Duration.ofSeconds(1);
  private static final Duration HEALTHY_LIFE = Duration.ofMinutes(1);
  private static final int TICKS_BETWEEN_CHECKS = 8;
  private static final long LONGEST_LOG_BYTES = 64 << 20;

  private final Site site;
  private final Map<Home, Slot> slots = new LinkedHashMap<>();
  private final CountDownLatch stopping = new CountDownLatch(1);
  private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();

  private final Warnings complaints = new Warnings(LOG);
  private @Nullable Consumer<String> echoTo;
  private long memoryMb;
  private int probePort;
  private long ticks;
  private @Nullable Agent agent;

  public Supervisor(Site site) {
    this.site = site;
  }

  /** Has it repeat each line of its processes' logs. Call it before {@link #run}. */
  public void echoLogsTo(Consumer<String> lines) {
    echoTo = lines;
  }

  /** Has its processes' heaps share this memory, in the ratio of their own settings. */
  public void shareMemory(long megabytes) {
    memoryMb = megabytes;
  }

  /** Has it answer probes of the whole machine at this port. */
  public void serveProbesAt(int port) {
    probePort = port;
  }

  private Resources resourcesOf(Home home) {
    return memoryMb == 0 ? home.resources() : home.resources().shareOf(memoryMb, heapsMb());
  }

  private long heapsMb() {
    long all = 0;
    for (Home home : site.homes()) {
      try {
        all += home.resources().heapMb();
      } catch (ConfigException staysDown) {
        // One wrong file must not keep the other processes down.
      }
    }
    return all;
  }

  /** Runs until {@link #stop}. */
  public void run() throws InterruptedException {
    // In this order, since a probe's look at the lock could drop it while it is being taken.
    try (var _ = lock();
        Probes _ = probePort == 0 ? null : new Probes(site, probePort)) {
      finishEdits();
      try {
        do {
          tick();
        } while (!stopping.await(TICK.toMillis(), MILLISECONDS) && !RunLock.isAskedToStop(site));
      } finally {
        if (agent != null) {
          agent.close();
        }
        slots.values().parallelStream().forEach(Slot::stop);
      }
    } finally {
      stopped.complete(true);
    }
  }

  /** Returns once every process has gone. */
  public void stop() {
    stopping.countDown();
    stopped.join();
  }

  private RunLock lock() {
    if (site.homes().isEmpty()) {
      throw new DeployException(site.folder() + " holds no process to run.");
    }
    return RunLock.take(site);
  }

  private void finishEdits() {
    try {
      new Rewiring(site).moveNewLogs();
    } catch (RuntimeException e) {
      // One wrong file must not keep the other processes down.
      complaints.warn("{}", e.getMessage());
    }
  }

  private void leaveNotes() {
    try {
      new StartObstacle(site).update();
      new Roster(site).update();
    } catch (UncheckedIOException | ConfigException e) {
      complaints.warn("{}", e.getMessage());
    }
  }

  /** It comes after the processes, whose start is more urgent. */
  private void startAgent() {
    if (agent == null && !slots.isEmpty() && Agent.isSetUp(site)) {
      try {
        agent = new Agent(site);
      } catch (RuntimeException e) {
        complaints.warn("The operator cannot reach this machine: {}", e.getMessage());
      }
    }
  }

  private void tick() {
    if (ticks++ % TICKS_BETWEEN_CHECKS == 0) {
      leaveNotes();
      startAgent();
    }
    List<Home> homes = site.homes();
    for (Slot slot : List.copyOf(slots.values())) {
      if (!homes.contains(slot.home)) {
        LOG.info("Stopping {}, whose config has gone", slot.home.name());
        slot.stop();
        slots.remove(slot.home);
      }
    }
    homes.forEach(home -> slots.computeIfAbsent(home, Slot::new));
    for (Slot slot : slots.values()) {
      try {
        slot.tend();
      } catch (RuntimeException e) {
        // A full disk or a wrong file must not take down the other processes.
        slot.complaints.warn("{}: {}", slot.home.name(), e.getMessage());
      }
    }
  }

  private final class Slot {
    private final Home home;
    private final Warnings complaints = new Warnings(LOG);
    private final @Nullable LogEcho echo;
    private @Nullable Child child;
    private long startedAt = System.nanoTime() - HEALTHY_LIFE.toNanos();
    private Duration pause = FIRST_PAUSE;
    private boolean retired;
    private @Nullable Fingerprint startedAs;
    private boolean recorded;

    Slot(Home home) {
      this.echo = echoTo == null ? null : new LogEcho(home, echoTo);
      this.home = home;
    }

    void tend() {
      echoLog();
      if (RunLock.isAskedToStop(home)) {
        stop();
        RunLock.hurry(home);
      }
      if (child != null && child.isAlive()) {
        if (!recorded || !Files.exists(home.pidFile())) {
          record(child);
        }
        rotateLog();
        return;
      }
      if (child != null && child.wasFenced()) {
        // It is no standby, so it must not take over whenever the other copy restarts.
        LOG.error("{} runs elsewhere too, so it stays down here", home.name());
        retired = true;
        child = null;
      } else if (child != null) {
        LOG.warn("{} has stopped; see {}", home.name(), home.log());
        child = null;
      }
      long lived = System.nanoTime() - startedAt;
      if (RunLock.isHurried(home)) {
        pause = FIRST_PAUSE;
        // Under a new identity it has no rival.
        retired = retired && home.endpoint().fingerprint().equals(startedAs);
      }
      if (retired || lived < pause.toNanos()) {
        return;
      }
      pause =
          lived >= HEALTHY_LIFE.toNanos()
              ? FIRST_PAUSE
              : Duration.ofNanos(Math.min(2 * pause.toNanos(), LONGEST_PAUSE.toNanos()));
      startedAt = System.nanoTime();
      new Upgrade(site, LOG::info).beforeStartOf(home);
      startedAs = home.endpoint().fingerprint();
      Child next = new Child(home, resourcesOf(home));
      next.start();
      child = next;
      LOG.info("Started {} as process {}", home.name(), child.pid());
      record(child);
    }

    /** If this fails, as on a full disk, each tick tries again. */
    private void record(Child running) {
      recorded = false;
      RunLock.record(home, running.pid());
      recorded = true;
    }

    /** The process appends, so its log can be emptied under it. */
    private void rotateLog() {
      Path log = home.log();
      try {
        if (log.toFile().length() > LONGEST_LOG_BYTES) {
          Files.copy(log, log.resolveSibling("earlier.log"), REPLACE_EXISTING);
          Files.write(log, new byte[0]);
        }
      } catch (IOException e) {
        throw new UncheckedIOException("cannot rotate " + log, e);
      }
    }

    void stop() {
      if (child != null) {
        child.stop(STOP_PATIENCE);
      }
      echoLog();
    }

    private void echoLog() {
      try {
        if (echo != null) {
          echo.catchUp();
        }
      } catch (UncheckedIOException e) {
        complaints.warn("{}", e.getMessage());
      }
    }
  }
}
