package org.keelrow.node.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.damage.Scrubber;
import org.keelrow.protocol.store.Store;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/** A database as it was at one moment, read on a scrubber's thread and at its pace. */
final class PacedSnapshot implements Store, AutoCloseable {
  private final RocksDB db;
  private final Scrubber pace;
  private final Snapshot moment;

  PacedSnapshot(RocksDB db, Scrubber pace) {
    this.db = db;
    this.pace = pace;
    this.moment = db.getSnapshot();
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    try (ReadOptions then = new ReadOptions().setSnapshot(moment)) {
      return db.get(then, key);
    } catch (RocksDBException e) {
      throw new UncheckedIOException(new IOException(e));
    }
  }

  @Override
  public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
    try (Slice end = new Slice(RocksCache.after(prefix));
        ReadOptions then = new ReadOptions().setSnapshot(moment).setIterateUpperBound(end)) {
      byte[] next = Arrays.compareUnsigned(from, prefix) > 0 ? from : prefix;
      while (next != null) {
        next = visitUntilARest(then, next, visitor);
      }
    } catch (RocksDBException e) {
      throw new UncheckedIOException(new IOException(e));
    }
  }

  /** Returns where to go on. One iterator for all would keep replaced files on the disk. */
  private byte @Nullable [] visitUntilARest(
      ReadOptions then, byte[] from, BiPredicate<byte[], byte[]> visitor) throws RocksDBException {
    try (RocksIterator records = db.newIterator(then)) {
      for (records.seek(from); records.isValid(); records.next()) {
        byte[] key = records.key();
        if (!visitor.test(key, records.value())) {
          return null;
        }
        if (pace.restIfDue()) {
          return Arrays.copyOf(key, key.length + 1);
        }
      }
      records.status();
      return null;
    }
  }

  @Override
  public void close() {
    db.releaseSnapshot(moment);
  }
}
