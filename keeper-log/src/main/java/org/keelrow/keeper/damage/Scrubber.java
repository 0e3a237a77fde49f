package org.keelrow.keeper.damage;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import org.keelrow.net.DirectReads;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads all of a process's files again and again, past the page cache, so that damage is found
 * before the read that matters. It works in short slices for a fiftieth of the time. On damage its
 * thread ends with an exception, which stops the process.
 */
public final class Scrubber implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final long SLICE_NANOS = Duration.ofMillis(10).toNanos();
  private static final int REST_PER_WORK = 49;
  private static final int READ_BYTES = 256 << 10;

  /**
   * Saves need the same disk, so a long pass comes seldom. It is measured in slices, since one
   * stall of the process would make it seem long by the clock.
   */
  private static final long PASS_REST_PER_SLICE_NANOS = 9 * (REST_PER_WORK + 1) * SLICE_NANOS;

  private static final int SLICES_OF_A_SHORT_PASS = 20;

  private static final long LEAST_REST_NANOS = Duration.ofSeconds(2).toNanos();

  /** Reads everything once, and calls {@link #restIfDue} often. */
  @FunctionalInterface
  public interface Pass {
    void run(Scrubber scrubber) throws IOException, RocksDBException, InterruptedException;
  }

  private final Damage damage;
  private final CountDownLatch closing = new CountDownLatch(1);
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
  private long slices;
  private long sliceBegan = System.nanoTime();

  public Scrubber(Damage damage, Pass pass) {
    this.damage = damage;
    Thread.ofPlatform().name("scrubber").daemon().start(() -> run(pass));
  }

  /** Reads every block of a database's tables, each of which has a checksum. */
  public void check(RocksDB db) throws RocksDBException {
    for (LiveFileMetaData table : db.getLiveFilesMetaData()) {
      BooleanSupplier isLive =
          () ->
              db.getLiveFilesMetaData().stream()
                  .anyMatch(t -> t.fileName().equals(table.fileName()));
      try {
        check(Path.of(table.path(), table.fileName()), isLive);
      } catch (RocksDBException e) {
        if (isLive.getAsBoolean()) { // Otherwise a merge has just replaced it.
          throw e;
        }
      }
      restIfDue();
    }
  }

  /** Says whether it has rested. */
  public boolean restIfDue() {
    long worked = System.nanoTime() - sliceBegan;
    if (worked >= SLICE_NANOS) {
      slices++;
      rest(REST_PER_WORK * Math.min(worked, 10 * SLICE_NANOS));
    }
    return worked >= SLICE_NANOS;
  }

  /** Returns once it reads no more. */
  @Override
  public void close() {
    closing.countDown();
    ended.join();
  }

  private void run(Pass pass) {
    try {
      while (true) {
        rest(
            Math.max(
                LEAST_REST_NANOS, PASS_REST_PER_SLICE_NANOS * (slices - SLICES_OF_A_SHORT_PASS)));
        slices = 0;
        try {
          pass.run(this);
        } catch (IOException | RocksDBException e) {
          if (!damage.note(e)) {
            LOG.warn("Could not check the files in {}: {}", damage.data(), e.toString());
          }
        }
      }
    } catch (CancellationException | InterruptedException closed) {
      LOG.debug("Stopped checking {}", damage.data());
    } finally {
      ended.complete(true);
    }
  }

  private void check(Path table, BooleanSupplier isLive) throws RocksDBException {
    try (Options options = new Options().setUseDirectReads(DirectReads.areOffered(table));
        ReadOptions scan = new ReadOptions().setFillCache(false).setReadaheadSize(READ_BYTES);
        SstFileReader reader = new SstFileReader(options)) {
      reader.open(table.toString());
      try (SstFileReaderIterator records = reader.newIterator(scan)) {
        for (records.seekToFirst(); records.isValid(); records.next()) {
          if (restIfDue() && !isLive.getAsBoolean()) {
            return; // An open file would stay on the disk.
          }
        }
        records.status();
      }
    }
  }

  /** Also looks for the note, which any other reader may have left. */
  private void rest(long nanos) {
    try {
      for (long left = nanos; left > 0; left -= LEAST_REST_NANOS) {
        if (damage.isNoted()) {
          throw new IllegalStateException("stopping, to mend the damaged files at the next start");
        }
        if (closing.await(Math.min(left, LEAST_REST_NANOS), NANOSECONDS)) {
          throw new CancellationException();
        }
      }
    } catch (InterruptedException e) {
      throw new CancellationException();
    }
    sliceBegan = System.nanoTime();
  }
}
