package org.keelrow.ledger.cold;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.raft.Background;
import org.keelrow.ledger.raft.Reads;
import org.keelrow.protocol.crypto.Hash;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one thread that changes the cold store's folder. It writes new segments, copies those that
 * are missing or damaged from other replicas, and keeps the index whole. Its jobs run in order, and
 * none runs after one has failed.
 */
final class SegmentWriter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentWriter.class);
  private static final Duration RETRY = Duration.ofMillis(200);

  private interface Job {
    void run() throws IOException, RocksDBException, InterruptedException;
  }

  private final SegmentFiles files;
  private final Path indexFolder;
  private final Supplier<List<SegmentSource>> sources;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("cold-store").factory());

  /** Those that the index must have. Only the thread uses it. */
  private List<Hash> listed = new ArrayList<>();

  /** The source that gave the last copy, since a silent one costs seconds. */
  private int preferred;

  /** Null until there is a segment. */
  private volatile @Nullable SegmentIndex index;

  private volatile @Nullable Exception failure;
  private volatile @Nullable Hash lacking;
  private volatile boolean closed;

  SegmentWriter(SegmentFiles files, Supplier<List<SegmentSource>> sources) {
    this.files = files;
    this.indexFolder = files.folder().resolve("index-1");
    this.sources = sources;
  }

  /** It has every segment whose job has ended, or else it is closed. */
  @Nullable SegmentIndex index() {
    return index;
  }

  /** Writes and indexes the next segment. */
  CompletableFuture<Void> add(Segment segment, byte[] file) {
    return submit(
        () -> {
          files.write(segment.hash(), file);
          listed.add(segment.hash());
          indexFrom(segment.number());
        });
  }

  /** Sees to it that exactly these can be read. It reads no file that the index has. */
  CompletableFuture<Void> open(List<Hash> segments) {
    return submit(
        () -> {
          listed = new ArrayList<>(segments);
          for (Hash segment : segments) {
            if (!files.has(segment)) {
              var _ = readOrCopy(segment);
            }
          }
          indexFrom(0);
        });
  }

  /** Replaces the file, unless it is whole after all. */
  CompletableFuture<Void> repair(Hash segment) {
    return submit(() -> readOrCopy(segment));
  }

  /** Replaces a file that is bad on the disk. The page cache may still have it whole. */
  CompletableFuture<Void> rewrite(Hash segment) {
    return submit(() -> files.write(segment, readOrCopy(segment)));
  }

  /** Builds the index again, unless that has been done since this one failed. */
  CompletableFuture<Void> replace(SegmentIndex failed, RocksDBException cause) {
    return submit(
        () -> {
          if (failed.equals(index)) {
            rebuild(cause);
          }
        });
  }

  /** Completes after all earlier jobs. */
  CompletableFuture<Void> drain() {
    return submit(() -> {});
  }

  private void indexFrom(int first) throws IOException, RocksDBException, InterruptedException {
    if (listed.isEmpty()) {
      return;
    }
    try {
      SegmentIndex opened = index == null ? new SegmentIndex(indexFolder) : index;
      index = opened;
      fill(opened, first);
    } catch (RocksDBException e) {
      rebuild(e);
    }
  }

  private void rebuild(RocksDBException cause)
      throws IOException, RocksDBException, InterruptedException {
    requireOpen();
    LOG.warn("{} has failed, so it is built again: {}", indexFolder, cause.getMessage());
    if (index != null) {
      index.close();
    }
    FileUtils.deleteFully(indexFolder);
    var fresh = new SegmentIndex(indexFolder);
    try {
      fill(fresh, 0);
      index = fresh;
    } finally {
      if (!fresh.equals(index)) {
        fresh.close();
      }
    }
  }

  private void fill(SegmentIndex target, int first)
      throws IOException, RocksDBException, InterruptedException {
    for (int number = first; number < listed.size(); number++) {
      Segment segment = Segment.of(listed, number);
      if (number > first) {
        requireOpen();
      }
      if (!target.has(segment)) {
        target.add(segment, readOrCopy(segment.hash()));
      }
    }
  }

  private byte[] readOrCopy(Hash segment) throws IOException, InterruptedException {
    try {
      return files.readWhole(segment, Reads.CACHED);
    } catch (IOException e) {
      String what = files.path(segment) + " is missing or damaged";
      if (sources.get().isEmpty()) {
        throw new IOException(what + ", and no other replica has a copy", e);
      }
      if (files.has(segment)) {
        LOG.warn("{}, so another replica's is copied: {}", what, e.getMessage());
      }
    }
    lacking = segment;
    byte[] copy = fetch(segment);
    files.write(segment, copy);
    lacking = null;
    return copy;
  }

  private byte[] fetch(Hash segment) throws InterruptedException {
    while (true) {
      List<SegmentSource> others = sources.get();
      for (int tried = 0; tried < others.size(); tried++) {
        requireOpen();
        try {
          return others.get(preferred % others.size()).fetch(segment);
        } catch (IOException e) {
          LOG.debug("A replica cannot give segment {}: {}", segment, e.getMessage());
          preferred = (preferred + 1) % others.size();
        }
      }
      Thread.sleep(RETRY);
    }
  }

  private void requireOpen() {
    if (closed) {
      throw new CancellationException("the replica is closed");
    }
  }

  private CompletableFuture<Void> submit(Job job) {
    return Background.call(
            thread,
            () -> {
              checkHealth();
              try {
                job.run();
                return true;
              } catch (IOException | RocksDBException | RuntimeException e) {
                failure = e;
                throw e;
              }
            })
        .thenRun(() -> {});
  }

  /** The segment that it is trying to copy. */
  @Nullable Hash lacking() {
    return lacking;
  }

  /** Throws once a job has failed. */
  void checkHealth() {
    Exception cause = failure;
    if (cause != null) {
      String what = "cannot keep " + files.folder() + ": " + cause.getMessage();
      throw new UncheckedIOException(what, new IOException(what, cause));
    }
  }

  void stopCopying() {
    closed = true;
  }

  @Override
  public void close() {
    stopCopying();
    thread.close();
    if (index != null) {
      index.close();
    }
  }
}
