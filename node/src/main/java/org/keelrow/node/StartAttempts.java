package org.keelrow.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.client.StartRefused;
import org.keelrow.net.ConfigException;
import org.keelrow.net.Problem;
import org.keelrow.node.store.RocksCache;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a start that is refused until an operator has removed the cause. The process stays up
 * meanwhile, since its disk may be the only one that can answer a dispute. A start ends if its
 * records are replaced, since it has the old ones open.
 */
final class StartAttempts {
  private static final Logger LOG = LoggerFactory.getLogger(StartAttempts.class);
  private static final Duration PAUSE = Duration.ofSeconds(10);
  private static final Duration LOOK = Duration.ofMillis(250);

  interface Attempt {
    void run() throws InterruptedException;
  }

  private final RocksCache cache;
  private final CompletableFuture<Boolean> lookoutEnded = new CompletableFuture<>();
  private final Semaphore news = new Semaphore(0);
  private volatile @Nullable Problem refusal;

  StartAttempts(RocksCache cache) {
    this.cache = cache;
    cache.guardFiles(true);
  }

  /** Why the last attempt was refused, or null. */
  @Nullable Problem refusal() {
    return refusal;
  }

  /** Its operator has said something that the last refusal did not know of. */
  void tryAgain() {
    refusal = null;
    news.release();
  }

  void untilAccepted(Attempt attempt) throws InterruptedException {
    Thread starting = Thread.currentThread();
    Thread lookout =
        Thread.ofPlatform().name("lookout").daemon().start(() -> interruptIfReplaced(starting));
    try {
      repeat(attempt);
    } catch (InterruptedException | RuntimeException e) {
      if (!cache.isReplaced()) {
        throw e;
      }
    } finally {
      lookout.interrupt();
    }
    if (cache.isReplaced()) {
      lookoutEnded.join(); // Unlike a thread's, this join outlasts the lookout's interrupt.
      var _ = Thread.interrupted();
      awaitEndOfRestore();
      cache.requireOwnFiles();
    }
    cache.guardFiles(false);
    cache.noteAdopted();
  }

  private void repeat(Attempt attempt) throws InterruptedException {
    while (!cache.isReplaced()) {
      try {
        news.drainPermits();
        attempt.run();
        refusal = null;
        return;
      } catch (StartRefused | ConfigException why) {
        cache.requireOwnFiles();
        report(why);
      }
      var _ = news.tryAcquire(PAUSE.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  /** An attempt may wait for its keepers for ever. */
  private void interruptIfReplaced(Thread starting) {
    try {
      while (!cache.isReplaced()) {
        Thread.sleep(LOOK);
      }
      starting.interrupt();
    } catch (InterruptedException over) {
      Thread.currentThread().interrupt();
    } finally {
      lookoutEnded.complete(true);
    }
  }

  /** A supervisor starts the node again at once, which must not find half of a backup. */
  private void awaitEndOfRestore() throws InterruptedException {
    LOG.warn("This node's records are being replaced, so it ends once its data is at rest");
    NodeData data = new NodeData(cache.damage().data());
    while (true) {
      List<String> before = listing(data.folder());
      Thread.sleep(PAUSE);
      if (before.equals(listing(data.folder()))) {
        if (!data.isPartOfACopy()) {
          return;
        }
        refusal =
            Problem.fault(
                "start_refused",
                "has been given part of a copy of its data, and waits for the rest. If no more is"
                    + " to come, restart it");
      }
    }
  }

  private void report(RuntimeException why) {
    String detail =
        "refuses to serve, and only answers disputes from its disk: %s. It tries again every %d s"
            .formatted(why.getMessage(), PAUSE.toSeconds());
    refusal = Problem.fault("start_refused", detail);
    LOG.error("This node {}", detail);
  }

  private static List<String> listing(Path folder) {
    try (Stream<Path> files = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
      return files
          .filter(Files::isRegularFile) // The probe of the disk changes the folder's own time.
          .map(Path::toFile)
          .map(file -> file + " " + file.length() + " " + file.lastModified())
          .toList();
    } catch (IOException | UncheckedIOException e) {
      return List.of(e.toString());
    }
  }
}
