package org.keelrow.keeper;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.keelrow.keeper.admission.Application;
import org.keelrow.keeper.admission.Guest;
import org.keelrow.keeper.admission.KeeperOffers;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Transport;
import org.keelrow.net.Warnings;
import org.slf4j.LoggerFactory;

/**
 * Does for admitted nodes what no operator does, and they cannot while they are off. It keeps each
 * one's file in step with its log, and applies in its name to any of its keepers that has lost it.
 */
final class GuestCare implements AutoCloseable {
  private static final Warnings WARNINGS = new Warnings(LoggerFactory.getLogger(GuestCare.class));
  private static final Duration TURN = Duration.ofSeconds(1);
  private static final Duration APPLY_AGAIN = Duration.ofSeconds(10);
  private static final int CALLS_AT_ONCE = 16;

  /**
   * How a guest's log stands.
   *
   * @param silent those of its keepers that do not answer about it
   */
  record Log(Fingerprint id, boolean isCurrent, List<Endpoint> keepers, List<Endpoint> silent) {}

  private final Admissions admissions;
  private final Supplier<List<Log>> logs;
  private final Transport transport;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Semaphore calls = new Semaphore(CALLS_AT_ONCE, true);
  private final Set<Endpoint> called = ConcurrentHashMap.newKeySet();

  GuestCare(Admissions admissions, Supplier<List<Log>> logs, Transport transport) {
    this.admissions = admissions;
    this.logs = logs;
    this.transport = transport;
    threads.execute(this::run);
  }

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }

  private void run() {
    try {
      while (true) {
        Thread.sleep(TURN);
        turn();
      }
    } catch (InterruptedException | RejectedExecutionException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private void turn() {
    Map<Fingerprint, Guest> guests = admissions.guests();
    Map<Endpoint, List<Application>> due = new HashMap<>();
    for (Log log : logs.get()) {
      if (!(guests.get(log.id) instanceof Guest guest)
          || log.keepers.size() > 2 * Membership.MOST) {
        continue;
      }
      if (log.isCurrent && !log.keepers.equals(guest.node().keepers())) {
        note(guest, log.keepers);
      }
      if (!log.silent.isEmpty()
          && guest.applicationFor(log.keepers) instanceof Application signed) {
        log.silent.forEach(
            keeper -> due.computeIfAbsent(keeper, _ -> new ArrayList<>()).add(signed));
      }
    }
    due.forEach(
        (keeper, applications) -> {
          if (called.add(keeper)) {
            threads.execute(() -> apply(keeper, applications));
          }
        });
  }

  private void note(Guest guest, List<Endpoint> keepers) {
    try {
      admissions.noteKeepers(guest, keepers);
    } catch (UncheckedIOException e) {
      WARNINGS.warn("Cannot note the keepers of an admitted node: {}", e.getMessage());
    }
  }

  private void apply(Endpoint keeper, List<Application> applications) {
    Collections.shuffle(applications); // Or those that it refuses could use up every call.
    try {
      calls.acquire();
      try {
        for (Application application : applications) {
          if (KeeperOffers.apply(transport, List.of(keeper), application).isEmpty()) {
            break;
          }
        }
      } finally {
        calls.release();
      }
      Thread.sleep(APPLY_AGAIN);
      called.remove(keeper);
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }
}
