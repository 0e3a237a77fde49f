package org.keelrow.keeper;

import static java.util.function.Predicate.not;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.keelrow.keeper.disk.Vault;
import org.keelrow.net.Fingerprint;

/**
 * Compares each node's records with their seal now and again, and at the start those that may have
 * lost something. Checksums do not show a table that the database has forgotten.
 *
 * <p>A node that signs a wrong seal causes a difference too. So only that node's records are taken
 * to be damaged, and not the disk, which other nodes need.
 */
final class SealCheck implements AutoCloseable {
  private static final long LEAST_REST_NANOS = Duration.ofSeconds(30).toNanos();

  /** It cannot rest within a node's records, since it keeps replaced files on the disk. */
  private static final int REST_PER_WORK = 99;

  /** It sets the first rest, in which the machine gets over its start. */
  private static final long USUAL_NANOS_A_BYTE = 10;

  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("seal-check").factory());

  SealCheck(Vault vault, SyncLoop loop, Predicate<Fingerprint> isUrgent) {
    thread.execute(() -> run(vault, loop, isUrgent));
  }

  @Override
  public void close() {
    thread.shutdownNow();
    thread.close();
  }

  private static void run(Vault vault, SyncLoop loop, Predicate<Fingerprint> isUrgent) {
    CheckQueue.Check check =
        (log, yieldPoint) -> loop.execute(vault.compareWithSeal(log, yieldPoint));
    try {
      List<Fingerprint> all = smallestFirst(vault);
      new CheckQueue(all.stream().filter(not(vault::isSound)).toList(), isUrgent, check).run();
      long workNanos = USUAL_NANOS_A_BYTE * all.stream().mapToLong(vault::bytes).sum();
      while (true) {
        Thread.sleep(Duration.ofNanos(Math.max(LEAST_REST_NANOS, REST_PER_WORK * workNanos)));
        vault.findOlderEntries();
        long began = System.nanoTime();
        new CheckQueue(smallestFirst(vault), isUrgent, check).run();
        workNanos = System.nanoTime() - began;
      }
    } catch (InterruptedException closing) {
      Thread.currentThread().interrupt();
    }
  }

  private static List<Fingerprint> smallestFirst(Vault vault) {
    Map<Fingerprint, Long> bytes =
        vault.nodes().stream().collect(Collectors.toMap(node -> node, vault::bytes));
    return bytes.keySet().stream().sorted(Comparator.comparing(bytes::get)).toList();
  }
}
