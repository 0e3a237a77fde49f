package org.keelrow.ledger.raft;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.crypto.Hash;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the state at the entries that the log marks as checkpoints, which are the same at every
 * replica. A file becomes the snapshot only once a majority has the same state there. So a state
 * that differs is never started from, nor sent to another replica.
 */
final class Checkpoints {
  static final long NONE = -1;

  private static final Logger LOG = LoggerFactory.getLogger(Checkpoints.class);
  private static final long LEAST_BYTES_PER_SNAPSHOT = 64 << 20;

  /** A start repeats this work. The few bytes that make a block can cause a second of it. */
  private static final long CPU_NANOS_PER_SNAPSHOT = Duration.ofSeconds(4).toNanos();

  /** A checkpoint that is not settled after so many more entries may be replaced. */
  private static final int ENTRIES_TO_SETTLE = 1000;

  private record Candidate(TermIndex at, FileInfo file, Machine.Frozen state) {}

  /** Ratis's own searches the folder while it has none, and fails if one is added meanwhile. */
  static final class Snapshots extends SimpleStateMachineStorage {
    private volatile @Nullable SingleFileSnapshotInfo latest;

    @Override
    public @Nullable SingleFileSnapshotInfo getLatestSnapshot() {
      return latest;
    }

    @Override
    public @Nullable SingleFileSnapshotInfo updateLatestSnapshot(SingleFileSnapshotInfo found) {
      latest = super.updateLatestSnapshot(found);
      return latest;
    }
  }

  final Snapshots snapshots = new Snapshots();

  private final Path storage;
  private final int entriesPerSnapshot;
  private final Digests digests;
  private final Standing standing;
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("snapshot").factory());
  private final AtomicLong newlyKept = new AtomicLong(NONE);
  private final AtomicLong entriesSince = new AtomicLong();
  private final AtomicLong bytesSince = new AtomicLong();
  private final AtomicLong cpuNanosSince = new AtomicLong();

  private volatile long last = NONE;
  private volatile long settled = NONE;
  private volatile long snapshotBytes;
  private volatile boolean wanted;
  private volatile @Nullable Candidate candidate;

  Checkpoints(Path storage, int entriesPerSnapshot, Digests digests, Standing standing) {
    this.standing = standing;
    this.storage = storage;
    this.entriesPerSnapshot = entriesPerSnapshot;
    this.digests = digests;
  }

  /** The latest checkpoint, if it is time for the next. Several replicas may ask for that one. */
  long dueAfter() {
    boolean due =
        wanted
            || entriesSince.get() >= entriesPerSnapshot
            || cpuNanosSince.get() >= CPU_NANOS_PER_SNAPSHOT
            || bytesSince.get() >= Math.max(LEAST_BYTES_PER_SNAPSHOT, snapshotBytes);
    long latest = last;
    return due && (settled >= latest || entriesSince.get() >= ENTRIES_TO_SETTLE) ? latest : NONE;
  }

  /** Makes the next entry that this replica appends a checkpoint. */
  void want() {
    wanted = true;
  }

  /** Counts the CPU time that applying an entry took. */
  void worked(long nanos) {
    cpuNanosSince.addAndGet(nanos);
  }

  /** Counts an entry that was just applied, and writes the state if it is a checkpoint. */
  void applied(TermIndex at, int bytes, long dueAfter, Hash running, Machine<?> machine) {
    entriesSince.incrementAndGet();
    bytesSince.addAndGet(bytes);
    boolean first = last == NONE;
    if (first || dueAfter == last) {
      startAt(at.getIndex());
      Machine.Frozen state = machine.freeze();
      var written = CompletableFuture.runAsync(() -> write(at, running, state), writer);
      if (first) {
        // No running digest covers what came before, so this is compared before anything is shown.
        written.join();
      }
    }
  }

  /** The state is now that of a snapshot, which has no digest if it is of format 1. */
  void restored(SingleFileSnapshotInfo snapshot, boolean sealed) {
    startAt(sealed ? snapshot.getIndex() : NONE);
    settled = last;
    snapshotBytes = snapshot.getFile().getFileSize();
    newlyKept.set(NONE);
  }

  private void startAt(long index) {
    entriesSince.set(0);
    bytesSince.set(0);
    cpuNanosSince.set(0);
    wanted = false;
    last = index;
  }

  private void write(TermIndex at, Hash running, Machine.Frozen state) {
    if (at.getIndex() != last) {
      return;
    }
    candidate = null;
    try {
      var written = SnapshotFile.write(storage.resolve("candidate"), at.getIndex(), running, state);
      digests.add(written.state());
      candidate = new Candidate(at, written.file(), state);
    } catch (IOException | UncheckedIOException e) {
      standing.diskFailed(e);
    } catch (RuntimeException e) {
      LOG.error("Cannot write a snapshot, so the log goes on growing", e);
    }
  }

  boolean awaitsAgreement() {
    return candidate != null;
  }

  /** A majority has the state that this replica wrote at that checkpoint. */
  void agreed(long index) {
    Candidate waiting = candidate;
    if (waiting != null && waiting.at.getIndex() == index && !writer.isShutdown()) {
      writer.execute(() -> keep(waiting));
    }
  }

  private synchronized void keep(Candidate agreed) {
    if (!agreed.equals(candidate)) {
      return;
    }
    candidate = null;
    long index = agreed.at.getIndex();
    if (index <= settled) {
      return;
    }
    try {
      agreed.state.beforePurge();
      Path file = snapshots.getSnapshotFile(agreed.at.getTerm(), index).toPath();
      MD5FileUtil.saveMD5File(file.toFile(), agreed.file.getFileDigest());
      Files.move(agreed.file.getPath(), file, StandardCopyOption.ATOMIC_MOVE);
      // The log is purged next, so the file's name must survive a power cut too.
      SnapshotFile.sync(storage.resolve(StoredLog.SNAPSHOTS));
      var kept = new FileInfo(file, agreed.file.getFileDigest());
      snapshots.updateLatestSnapshot(new SingleFileSnapshotInfo(kept, agreed.at));
      snapshotBytes = kept.getFileSize();
      settled = index;
      newlyKept.set(index);
      new StoredLog(storage).deleteSnapshotsBefore(index);
    } catch (FileNotFoundException | NoSuchFileException e) {
      // Ratis moves the whole folder when it puts a snapshot from the leader in place.
      LOG.error("Cannot keep a snapshot, so the log goes on growing", e);
    } catch (IOException | UncheckedIOException e) {
      standing.diskFailed(e);
    }
  }

  /** The index of a snapshot that was kept since the last call, or {@link #NONE}. */
  long takeNewlyKept() {
    return newlyKept.getAndSet(NONE);
  }

  void close() {
    writer.close();
  }
}
