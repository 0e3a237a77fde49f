package org.keelrow.keeper.disk;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.store.Write;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * RocksDB without its own log. A key starts with a 4-byte <em>space</em>: space 0 has each node's
 * {@link Checkpoint}, and each node's records have another, so that a full copy can be built beside
 * the records that it will replace. Any thread may use it.
 */
final class Database implements AutoCloseable {
  private static final int CHECKPOINTS = 0;
  private static final long MIB = 1 << 20;

  static {
    RocksDB.loadLibrary();
  }

  private final BloomFilter filter = new BloomFilter(10);
  private final Options options = options(filter);
  private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
  private final ReadOptions uncached = new ReadOptions().setFillCache(false);
  private final RocksDB db;

  Database(Path folder) {
    db = call(() -> RocksDB.open(options, folder.toString()));
  }

  private static Options options(BloomFilter filter) {
    return new Options()
        .setCreateIfMissing(true)
        .setCompressionType(CompressionType.NO_COMPRESSION) // Records are mostly signatures.
        .setWriteBufferSize(64 * MIB)
        .setMaxWriteBufferNumber(4)
        .setLevel0FileNumCompactionTrigger(8)
        .setLevel0SlowdownWritesTrigger(40)
        .setLevel0StopWritesTrigger(60)
        .setMaxBytesForLevelBase(1024 * MIB)
        .setMaxBackgroundJobs(4)
        .setBytesPerSync(MIB) // A backlog of dirty pages would hold up the append log's sync.
        .setAllowFAllocate(false)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setKeepLogFileNum(2)
        .setTableFormatConfig(
            new BlockBasedTableConfig().setBlockSize(16 << 10).setFilterPolicy(filter));
  }

  /** Changes that are stored together or not at all. */
  static final class Batch {
    private final WriteBatch batch;

    private Batch(WriteBatch batch) {
      this.batch = batch;
    }

    void put(int space, byte[] key, byte @Nullable [] value) {
      if (value == null) {
        run(() -> batch.delete(key(space, key)));
      } else {
        run(() -> batch.put(key(space, key), value));
      }
    }

    void put(Checkpoint checkpoint) {
      put(CHECKPOINTS, checkpoint.node().bytes(), checkpoint.encode());
    }

    void drop(int space) {
      run(() -> batch.deleteRange(prefix(space), prefix(space + 1)));
    }
  }

  /** The database as it was when the cursor was opened. For one thread at a time. */
  final class Cursor implements AutoCloseable {
    private final RocksIterator iterator = db.newIterator(uncached);
    private int space;

    /** Moves to the first of a node's records, and says what they add up to. */
    @Nullable Checkpoint seek(Fingerprint node) {
      enter(CHECKPOINTS, node.bytes());
      Write found = next();
      if (found == null || found.value() == null || !node.matches(found.key())) {
        return null;
      }
      Checkpoint checkpoint = Checkpoint.decode(found.value());
      enter(checkpoint.space(), new byte[0]);
      return checkpoint;
    }

    /** The next record of the space. */
    @Nullable Write next() {
      byte[] key = current();
      if (key == null || ByteBuffer.wrap(key).getInt() != space) {
        return null;
      }
      Write record =
          new Write(Arrays.copyOfRange(key, Integer.BYTES, key.length), iterator.value());
      iterator.next();
      return record;
    }

    @Override
    public void close() {
      iterator.close();
    }

    private void enter(int space, byte[] from) {
      this.space = space;
      iterator.seek(key(space, from));
    }

    private byte @Nullable [] current() {
      if (iterator.isValid()) {
        return iterator.key();
      }
      run(iterator::status); // A read error must not pass for the end.
      return null;
    }
  }

  void write(Consumer<Batch> changes) {
    try (WriteBatch batch = new WriteBatch()) {
      changes.accept(new Batch(batch));
      run(() -> db.write(unlogged, batch));
    }
  }

  /** Returns when all that was written before is on disk. */
  void flush() {
    try (FlushOptions waiting = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
      run(() -> db.flush(waiting));
    }
  }

  byte @Nullable [] get(int space, byte[] key) {
    return call(() -> db.get(key(space, key)));
  }

  Cursor cursor() {
    return new Cursor();
  }

  List<Checkpoint> checkpoints() {
    List<Checkpoint> all = new ArrayList<>();
    try (Cursor cursor = cursor()) {
      cursor.enter(CHECKPOINTS, new byte[0]);
      for (Write each = cursor.next(); each != null && each.value() != null; each = cursor.next()) {
        all.add(Checkpoint.decode(each.value()));
      }
    }
    return all;
  }

  /** The spaces that hold records. */
  List<Integer> spaces() {
    List<Integer> spaces = new ArrayList<>();
    try (Cursor cursor = cursor()) {
      cursor.enter(CHECKPOINTS + 1, new byte[0]);
      for (byte[] key = cursor.current(); key != null; key = cursor.current()) {
        spaces.add(ByteBuffer.wrap(key).getInt());
        cursor.enter(spaces.getLast() + 1, new byte[0]);
      }
    }
    return spaces;
  }

  /** The accounts that have records in a space, found with one seek each. */
  List<Integer> accounts(int space) {
    List<Integer> accounts = new ArrayList<>();
    try (Cursor cursor = cursor()) {
      cursor.enter(space, new byte[0]);
      for (Write each = cursor.next(); each != null; each = cursor.next()) {
        int account = ByteBuffer.wrap(each.key()).getInt();
        if (account < 0) {
          break; // These sort last, and the ledger gives no such id.
        }
        accounts.add(account);
        cursor.enter(space, prefix(account + 1));
      }
    }
    return accounts;
  }

  @Override
  public void close() {
    db.close();
    uncached.close();
    unlogged.close();
    options.close();
    filter.close();
  }

  private static byte[] prefix(int number) {
    return key(number, new byte[0]);
  }

  private static byte[] key(int space, byte[] key) {
    return ByteBuffer.allocate(Integer.BYTES + key.length).putInt(space).put(key).array();
  }

  private interface Call<T> {
    T get() throws RocksDBException;
  }

  private interface Action {
    void run() throws RocksDBException;
  }

  private static <T> T call(Call<T> call) {
    try {
      return call.get();
    } catch (RocksDBException e) {
      throw new IllegalStateException("the keeper's database failed: " + e.getMessage(), e);
    }
  }

  private static void run(Action action) {
    call(
        () -> {
          action.run();
          return true;
        });
  }
}
