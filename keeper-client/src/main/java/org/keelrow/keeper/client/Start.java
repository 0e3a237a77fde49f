package org.keelrow.keeper.client;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Writer;
import org.keelrow.keeper.quorum.Writer.Phase;
import org.keelrow.keeper.wire.Download;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Transport;
import org.keelrow.net.Warnings;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The slow work that a {@link Writer} needs before it can write: reading from keepers that are
 * ahead of the node's disk, and refilling those that are behind it.
 */
final class Start {
  private static final Logger LOG = LoggerFactory.getLogger(Start.class);
  private static final Warnings WARNINGS = new Warnings(LOG);
  private static final long PAUSE_MILLIS = 100;
  private static final long COMPLAIN_NANOS = SECONDS.toNanos(5);

  /** Bulk work, done without the lock. */
  private interface Job {
    void run() throws InterruptedException;
  }

  private final Object lock;
  private final Writer writer;
  private final Transport transport;
  private final Supplier<List<Endpoint>> keepers;
  private final Cache cache;
  private final Restore restore;
  private final Unsealed unsealed;
  private final Position confirmed;
  private final Position found;
  private final Map<Integer, Thread> refills = new HashMap<>();
  private long complainAt = System.nanoTime() + COMPLAIN_NANOS;
  private int pairings;

  /**
   * @param lock guards the writer, and is notified when a keeper answers
   * @param keepers as the writer numbers them now
   */
  Start(
      Object lock,
      Writer writer,
      Transport transport,
      Supplier<List<Endpoint>> keepers,
      Cache cache,
      Restore restore) {
    this.lock = lock;
    this.writer = writer;
    this.transport = transport;
    this.keepers = keepers;
    this.cache = cache;
    this.restore = restore;
    this.unsealed = new Unsealed(transport.identity(), cache, restore);
    this.confirmed = LastSave.read(cache, transport.identity().fingerprint());
    this.found = restore.reached();
    synchronized (lock) {
      writer.expect(confirmed);
    }
  }

  /**
   * Returns when the writer writes.
   *
   * @param adopt has the writer adopt the cache's log; it is called with the lock
   */
  void run(Consumer<Restore> adopt) throws InterruptedException {
    if (restore.watermark().position().equals(Position.START)) {
      LOG.info("This node's disk is empty, so it will copy all that its keepers hold");
    }
    try {
      for (Job job; (job = nextJob(adopt)) != null; ) {
        job.run();
      }
    } finally {
      refills.values().forEach(Thread::interrupt);
      for (Thread refill : refills.values()) {
        refill.join();
      }
    }
  }

  private @Nullable Job nextJob(Consumer<Restore> adopt) throws InterruptedException {
    synchronized (lock) {
      while (writer.phase() != Phase.WRITING) {
        if (writer.phase() == Phase.FENCED) {
          throw new IllegalStateException("a newer copy of this node has started");
        }
        List<Position> claims =
            IntStream.range(0, Writer.KEEPERS)
                .mapToObj(writer::claimOf)
                .filter(Objects::nonNull)
                .toList();
        if (found.equals(Position.START)
            || claims.stream().anyMatch(claim -> claim.epoch() > found.epoch())) {
          writer.doubtDisk();
        }
        if (writer.mayAdopt()) {
          if (unsealed.isInCache()) {
            return () -> seal(claims);
          }
          restore.requireAdoptable(claims);
          adopt.accept(restore);
        }
        OptionalInt source = writer.nextSource();
        if (source.isPresent()) {
          int keeper = source.getAsInt();
          Position claim = Objects.requireNonNull(writer.claimOf(keeper));
          int second = claim.isSealed() ? keeper : secondFor(keeper, claim);
          return () -> read(keeper, second, claim);
        }
        IntStream.range(0, Writer.KEEPERS).filter(writer::needsRefill).forEach(this::refill);
        complain();
        lock.wait(PAUSE_MILLIS);
      }
      return null;
    }
  }

  /** Another keeper that claims the same, or {@link Writer#NOBODY}. They take turns. */
  private int secondFor(int keeper, Position claim) {
    int[] alike =
        IntStream.range(0, Writer.KEEPERS)
            .filter(other -> other != keeper && claim.equals(writer.claimOf(other)))
            .toArray();
    return alike.length == 0 ? Writer.NOBODY : alike[pairings++ % alike.length];
  }

  private void read(int keeper, int second, Position claim) throws InterruptedException {
    try (Download from = connect(keeper)) {
      if (claim.isSealed()) {
        restore.from(from, claim);
      } else if (second == Writer.NOBODY) {
        throw new IOException("no other keeper has its records of an earlier release yet");
      } else {
        try (Download other = connect(second)) {
          unsealed.from(from, other, claim);
        }
      }
    } catch (IOException e) {
      WARNINGS.warn("Cannot restore from keeper {}: {}", endpoint(keeper), e.getMessage());
      Thread.sleep(PAUSE_MILLIS);
    }
    onRead(keeper);
  }

  private void seal(List<Position> claims) {
    unsealed.seal(claims);
    onRead(Writer.NOBODY);
  }

  private void onRead(int keeper) {
    synchronized (lock) {
      writer.onRead(keeper, restore.reached());
    }
  }

  /** Each has a thread, so that a keeper that stalls holds up no other. */
  private void refill(int keeper) {
    Thread running = refills.get(keeper);
    if (running == null || !running.isAlive()) {
      Watermark state = restore.watermark();
      refills.put(keeper, Thread.ofPlatform().name("refill").start(() -> refill(keeper, state)));
    }
  }

  private void refill(int keeper, Watermark state) {
    WARNINGS.warn("Refilling keeper {} from this node's disk, which has more", endpoint(keeper));
    try {
      try (Download to = connect(keeper)) {
        new Refill(transport.identity(), to, state).send(cache);
      } catch (IOException e) {
        WARNINGS.warn(
            "Keeper {} was not refilled, and its log says why: {}",
            endpoint(keeper),
            e.getMessage());
      }
      Thread.sleep(10 * PAUSE_MILLIS); // Until it has said where it stands now.
    } catch (InterruptedException started) {
      Thread.currentThread().interrupt();
    }
  }

  private void complain() {
    if (System.nanoTime() - complainAt >= 0) {
      complainAt = System.nanoTime() + COMPLAIN_NANOS;
      LOG.warn(
          "Waiting for two keepers that are up and have caught up{}, of {}",
          confirmed.isAfter(restore.reached())
              ? ", and for one with this node's last saves"
              : ", and then up to 10 s for the third",
          keepers.get());
    }
  }

  private Download connect(int keeper) {
    return new Download(transport, endpoint(keeper), transport.identity().fingerprint());
  }

  private Endpoint endpoint(int keeper) {
    return keepers.get().get(keeper);
  }
}
