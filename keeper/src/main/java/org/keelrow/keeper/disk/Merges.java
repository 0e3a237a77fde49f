package org.keelrow.keeper.disk;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;

/**
 * Merges a {@link Family}'s files only for a reason: to free the room of old values, or to keep
 * look-ups quick. RocksDB's own policies take all new bytes for old values, and so rewrite a
 * growing book several times. It goes no faster than it must, since saves share the disk.
 */
final class Merges implements AutoCloseable {
  /** A look-up asks the filter of each file. */
  static final int MOST_FILES = 64;

  /** With too many files, the smallest run of at most this many becomes one. */
  private static final int LONGEST_RUN = 16;

  private static final long LEAST_BYTES_A_SECOND = 32 << 20;

  /** The pace is this many times higher once a merge is due twice over. */
  private static final int MOST_HURRY = 16;

  private static final long SWEEP_MS = 500;

  private final RocksDB db;
  private final List<ColumnFamilyHandle> families;
  private final Tuning tuning;
  private final Runnable onMerged;

  /** A scan holds all of them open. A third of the room is left for those that wait for a merge. */
  private final int mostFiles;

  /** Fewer old values than this in a family are not worth a merge. */
  private final long leastGarbage;

  private final ColumnFamilyHandle garbageCounts;

  /** About how many bytes of each family are old values. */
  private final AtomicLongArray garbage = new AtomicLongArray(Family.COUNT);

  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("merges").factory());
  private volatile boolean closed;

  /** How far a family has come towards each kind of merge, which is due at 1. */
  private record Need(int family, List<SstFileMetaData> files, double forRoom, double forLookUps) {
    double most() {
      return Math.max(forRoom, forLookUps);
    }
  }

  /**
   * @param garbageCounts where it stores how much of each family is old values
   */
  Merges(
      RocksDB db,
      List<ColumnFamilyHandle> families,
      ColumnFamilyHandle garbageCounts,
      Tuning tuning,
      Limits limits,
      Runnable onMerged) {
    this.onMerged = onMerged;
    this.db = db;
    this.families = families;
    this.tuning = tuning;
    this.mostFiles = Math.clamp(tuning.openTables * 2L / 3 / Family.COUNT, 2, MOST_FILES);
    this.leastGarbage = limits.stageBytes() / 2;
    this.garbageCounts = garbageCounts;
    for (int family = 0; family < Family.COUNT; family++) {
      byte[] key = {(byte) family};
      byte[] stored = Rocks.call(() -> db.get(garbageCounts, key));
      // Layout 2 kept no count.
      garbage.set(
          family, stored == null ? bytes(files(family)) / 3 : ByteBuffer.wrap(stored).getLong());
    }
  }

  /** Files from an earlier release or a higher limit may be more than it can hold open. */
  void makeFit() {
    for (int family = 0; family < Family.COUNT; family++) {
      for (List<SstFileMetaData> files;
          (files = files(family)).size()
              > Math.max(mostFiles, tuning.openTables / Family.COUNT); ) {
        Need need = new Need(family, files, 0, 1);
        Rocks.run(() -> merge(need));
      }
    }
  }

  /** It is not synced, since a count that is a little out only moves a merge. */
  synchronized void noteGarbage(int family, long bytes) {
    byte[] count =
        ByteBuffer.allocate(Long.BYTES).putLong(garbage.addAndGet(family, bytes)).array();
    Rocks.run(() -> db.put(garbageCounts, new byte[] {(byte) family}, count));
  }

  /** Sets the pace, also of a merge under way, and starts those that are due. */
  void review() {
    double overdue = Math.clamp(greatestNeed().most() - 1, 0, 1);
    tuning.paceMerges((long) (LEAST_BYTES_A_SECOND * Math.pow(MOST_HURRY, overdue)));
    thread.execute(this::mergeWhileDue);
  }

  /** Breaks off a merge under way. The database can then only be closed. */
  @Override
  public void close() {
    closed = true;
    db.cancelAllBackgroundWork(false);
    thread.close();
  }

  private void mergeWhileDue() {
    for (Need need = greatestNeed(); !closed && need.most() >= 1; need = greatestNeed()) {
      try {
        merge(need);
      } catch (RocksDBException e) {
        if (!closed) {
          throw Rocks.failure(e);
        }
      }
    }
  }

  private void merge(Need need) throws RocksDBException {
    ColumnFamilyHandle family = families.get(need.family());
    boolean whole = need.forRoom() >= 1;
    long freed = whole ? garbage.get(need.family()) : 0;
    db.flush(tuning.flushAndWait, family); // The deletion of a space is not yet in a file.
    List<SstFileMetaData> files = whole ? files(need.family()) : smallestRun(need.files());
    if (!files.isEmpty()) {
      List<String> names = files.stream().map(SstFileMetaData::fileName).toList();
      db.compactFiles(tuning.merge, family, names, 0, 0, null);
      onMerged.run();
      sweep(files.stream().map(file -> Path.of(file.path(), file.fileName())).toList());
    }
    noteGarbage(need.family(), -freed);
  }

  /**
   * RocksDB keeps a merged file that a look-up is reading as the merge ends, and does not look at
   * it again until its next job. Allowing deletions anew makes it look now.
   */
  private void sweep(List<Path> merged) {
    if (!closed && merged.stream().anyMatch(Files::exists)) {
      Rocks.run(db::disableFileDeletions);
      Rocks.run(db::enableFileDeletions);
      CompletableFuture.delayedExecutor(SWEEP_MS, TimeUnit.MILLISECONDS, thread)
          .execute(() -> sweep(merged));
    }
  }

  private Need greatestNeed() {
    return IntStream.range(0, Family.COUNT)
        .mapToObj(this::needOf)
        .max(Comparator.comparingDouble(Need::most))
        .orElseThrow();
  }

  /** Busy records are the smaller part, so room spent on them spares the most writing. */
  private Need needOf(int family) {
    List<SstFileMetaData> files = files(family);
    long old = garbage.get(family);
    long live = bytes(files) - old;
    long borne = Math.max(leastGarbage, Family.isBusy(family) ? live : live / 2);
    return new Need(family, files, (double) old / borne, (double) files.size() / mostFiles);
  }

  /** In the order of their ages. */
  private List<SstFileMetaData> files(int family) {
    return db.getColumnFamilyMetaData(families.get(family)).levels().getFirst().files();
  }

  private List<SstFileMetaData> smallestRun(List<SstFileMetaData> files) {
    int run = Math.clamp(files.size() - mostFiles * 3L / 4, 2, LONGEST_RUN);
    return IntStream.rangeClosed(0, files.size() - run)
        .mapToObj(first -> files.subList(first, first + run))
        .min(Comparator.comparingLong(Merges::bytes))
        .orElseThrow();
  }

  private static long bytes(List<SstFileMetaData> files) {
    return files.stream().mapToLong(SstFileMetaData::size).sum();
  }
}
