package org.keelrow.ledger.cold;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Says where in the segments an address or an account is. A segment goes in as one atomic write,
 * with no log, so after a crash it is either all here or all missing. Entries name their segment,
 * so those of a segment that the ledger does not list are harmless. Any thread may call.
 */
final class SegmentIndex implements AutoCloseable {
  private static final long MIB = 1 << 20;

  /** Neighbouring accounts share a key, since most have only a row or two in a segment. */
  private static final int ACCOUNTS_A_KEY = 64;

  /** The first byte of a key. */
  private enum Key {
    /** By a segment's id, nothing: that segment is here. */
    INDEXED,
    /** By the first word of an address, the ids and offsets of the rows that may have it. */
    ADDRESS,
    /** By a segment's id and a group of accounts, each account with the offset of a row. */
    ACCOUNTS,
    /** By a segment's id and another's, the offsets of the rows that the other may replace. */
    REPLACED;

    byte[] of(long... words) {
      Out out = new Out(1 + Long.BYTES * words.length).choice(this);
      for (long word : words) {
        out.i64(word);
      }
      return out.toBytes();
    }
  }

  record Place(Segment segment, int offset) {}

  private interface Use<T> {
    T of(RocksDB database) throws RocksDBException;
  }

  static {
    RocksDB.loadLibrary();
  }

  private final Cache cache = new LRUCache(64 * MIB);
  private final BloomFilter filter = new BloomFilter(10);
  private final Options options =
      new Options()
          .setCreateIfMissing(true)
          .setCompressionType(CompressionType.NO_COMPRESSION)
          .setWriteBufferSize(16 * MIB)
          .setMemtablePrefixBloomSizeRatio(0.05)
          .setMemtableWholeKeyFiltering(true)
          .setMaxOpenFiles(256)
          .setBytesPerSync(MIB)
          .setAllowFAllocate(false)
          .setInfoLogLevel(InfoLogLevel.ERROR_LEVEL)
          .setKeepLogFileNum(2)
          .setTableFormatConfig(
              new BlockBasedTableConfig()
                  .setBlockCache(cache)
                  .setFilterPolicy(filter)
                  // Or the filters' memory would grow with the ledger's age.
                  .setCacheIndexAndFilterBlocks(true)
                  .setIndexType(IndexType.kTwoLevelIndexSearch)
                  .setPartitionFilters(true));
  private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);

  /** Closing a database that is in use would crash the JVM. */
  private final ReadWriteLock inUse = new ReentrantReadWriteLock();

  private @Nullable RocksDB database;

  SegmentIndex(Path folder) throws RocksDBException {
    try {
      database = RocksDB.open(options, folder.toString());
    } catch (RocksDBException e) {
      close();
      throw e;
    }
  }

  boolean has(Segment segment) throws RocksDBException {
    return use(db -> db.get(Key.INDEXED.of(segment.id())) != null);
  }

  /** One thread at a time may add. */
  void add(Segment segment, byte[] file) throws RocksDBException {
    Map<Long, Out> byAddress = new LinkedHashMap<>();
    Int2ObjectMap<Out> byAccounts = new Int2ObjectOpenHashMap<>();
    Segment.visit(
        file,
        (row, offset) -> {
          byAddress
              .computeIfAbsent(row.address().w0(), _ -> new Out(24))
              .i64(segment.id())
              .count(offset);
          for (int account : row.accounts()) {
            byAccounts
                .computeIfAbsent(account / ACCOUNTS_A_KEY, _ -> new Out())
                .u8(account % ACCOUNTS_A_KEY)
                .count(offset);
          }
        });
    var _ = use(db -> write(db, segment, byAddress, byAccounts));
  }

  private boolean write(
      RocksDB db, Segment segment, Map<Long, Out> byAddress, Map<Integer, Out> byAccounts)
      throws RocksDBException {
    Map<Long, Out> replaced = new HashMap<>();
    try (var batch = new WriteBatch()) {
      for (Map.Entry<Long, Out> places : byAddress.entrySet()) {
        byte[] key = Key.ADDRESS.of(places.getKey());
        byte[] earlier = get(db, key);
        for (In in = new In(earlier); !in.isDone(); ) {
          replaced.computeIfAbsent(in.i64(), _ -> new Out()).count(in.id());
        }
        batch.put(key, places.getValue().raw(earlier).toBytes());
      }
      for (Map.Entry<Integer, Out> group : byAccounts.entrySet()) {
        batch.put(Key.ACCOUNTS.of(segment.id(), group.getKey()), group.getValue().toBytes());
      }
      for (Map.Entry<Long, Out> older : replaced.entrySet()) {
        batch.put(Key.REPLACED.of(older.getKey(), segment.id()), older.getValue().toBytes());
      }
      batch.put(Key.INDEXED.of(segment.id()), new byte[0]);
      db.write(unlogged, batch);
      return true;
    }
  }

  /** Where the address may be in these segments, the latest first. */
  List<Place> placesOf(List<Hash> segments, Hash address) throws RocksDBException {
    List<Place> places = new ArrayList<>();
    for (In in = new In(use(db -> get(db, Key.ADDRESS.of(address.w0())))); !in.isDone(); ) {
      Segment segment = Segment.withId(segments, in.i64());
      int offset = in.id();
      if (segment != null) {
        places.add(new Place(segment, offset));
      }
    }
    places.sort(Comparator.comparingInt(place -> -place.segment.number()));
    return places;
  }

  /** The offsets of the rows that concern these accounts, in rising order. */
  int[] offsetsOf(Segment segment, IntSet accounts) throws RocksDBException {
    IntSet offsets = new IntOpenHashSet();
    for (int group : IntOpenHashSet.toSet(accounts.intStream().map(id -> id / ACCOUNTS_A_KEY))) {
      for (In in = new In(use(db -> get(db, Key.ACCOUNTS.of(segment.id(), group))));
          !in.isDone(); ) {
        int account = group * ACCOUNTS_A_KEY + in.u8();
        int offset = in.id();
        if (accounts.contains(account)) {
          offsets.add(offset);
        }
      }
    }
    return offsets.intStream().sorted().toArray();
  }

  /** The offsets of the rows that a later segment may replace. */
  IntSet mayBeReplaced(Segment segment) throws RocksDBException {
    byte[] prefix = Key.REPLACED.of(segment.id());
    return use(
        db -> {
          IntSet offsets = new IntOpenHashSet();
          try (RocksIterator each = db.newIterator()) {
            for (each.seek(prefix);
                each.isValid() && Arrays.mismatch(each.key(), prefix) == prefix.length;
                each.next()) {
              for (In in = new In(each.value()); !in.isDone(); ) {
                offsets.add(in.id());
              }
            }
            each.status();
          }
          return offsets;
        });
  }

  /** It is empty if there is none. */
  private static byte[] get(RocksDB db, byte[] key) throws RocksDBException {
    // Not keyMayExist first, which also says no if a read fails.
    byte[] value = db.get(key);
    return value == null ? new byte[0] : value;
  }

  private <T> T use(Use<T> use) throws RocksDBException {
    inUse.readLock().lock();
    try {
      if (database == null) {
        throw new RocksDBException("the index is closed");
      }
      return use.of(database);
    } finally {
      inUse.readLock().unlock();
    }
  }

  @Override
  public void close() {
    inUse.writeLock().lock();
    try {
      if (database != null) {
        database.close();
        database = null;
      }
      List.of(unlogged, options, filter, cache).forEach(AbstractNativeReference::close);
    } finally {
      inUse.writeLock().unlock();
    }
  }
}
