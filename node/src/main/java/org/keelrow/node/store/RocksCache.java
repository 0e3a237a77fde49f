package org.keelrow.node.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.client.Cache;
import org.keelrow.keeper.damage.Aside;
import org.keelrow.keeper.damage.Damage;
import org.keelrow.keeper.damage.Scrubber;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.net.ConfigException;
import org.keelrow.net.EditionInForce;
import org.keelrow.net.PlainFiles;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.StoreClosed;
import org.keelrow.protocol.store.Write;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records in RocksDB. Writes are not synced: after a crash RocksDB keeps some prefix of what was
 * applied, and the watermark in that prefix tells the keepers what to send.
 */
public final class RocksCache implements Cache, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RocksCache.class);

  // A record's key starts with an account, which is never negative, so these sort after them all.
  private static final byte[] END_OF_RECORDS = {(byte) 0x80};
  static final byte[] WATERMARK_KEY = {(byte) 0x80, 'w'};
  private static final byte[] EPOCH_KEY = {(byte) 0x80, 'e'};
  private static final byte[] FORMAT_KEY = {(byte) 0x80, 'f'};

  /** Format 2 has the same layout, and only keeps out the releases before this edition. */
  private static final int EDITION_OF_FORMAT_2 = 6;

  /** An empty file among records that took the place of damaged ones, until a node runs on them. */
  private static final String UNUSED = "unused";

  /** Each opening adds a new table, so starts that come to no write must not add them for ever. */
  private static final int MOST_UNMERGED_TABLES = 32;

  static {
    RocksDB.loadLibrary();
  }

  private final Path folder;
  private final CacheOptions tuning = new CacheOptions();
  private final WriteOptions unsynced = new WriteOptions();
  private final Damage damage;
  private final HeldNote lastSave;
  private volatile Scrubber scrubber;
  private volatile WriteChain chain;

  /** The comparison that a start has left to the scrubber. */
  private volatile @Nullable BiPredicate<Store, byte[]> putOff;

  private volatile @Nullable OpenFiles guarded;
  private volatile boolean merges;
  private volatile byte format;

  // A call into a closed RocksDB crashes the JVM, and API threads may still be reading at a stop.
  private final ReadWriteLock lock = new ReentrantReadWriteLock();
  private @Nullable RocksDB db;

  public RocksCache(Path folder) {
    this.folder = folder;
    this.damage = new Damage(folder.toAbsolutePath().resolveSibling(".").normalize());
    this.lastSave = new HeldNote(damage.data());
    RocksDB opened = openUndamaged();
    this.db = opened;
    this.chain = chainOf(opened);
    this.scrubber = scrub(opened);
  }

  /** The watermark that a start would find in a folder which no node has open, or null. */
  public static byte @Nullable [] watermarkIn(Path folder) {
    try (Options options = CacheOptions.stoppingAtAGap()) {
      return watermarkIn(folder, () -> RocksDB.openReadOnly(options, folder.toString()));
    }
  }

  /** The same while a node may be writing there, when a read-only open is undefined. */
  public static byte @Nullable [] watermarkInUse(Path folder) {
    try (var silent = new SilentLogger();
        Options options = new Options().setMaxOpenFiles(-1).setLogger(silent)) {
      // The second path is only for a log file, which the logger replaces.
      return watermarkIn(
          folder, () -> caughtUp(RocksDB.openAsSecondary(options, folder.toString(), "")));
    }
  }

  /** The open misses what the node has meanwhile moved from a log file to a table. */
  private static RocksDB caughtUp(RocksDB secondary) throws RocksDBException {
    try {
      secondary.tryCatchUpWithPrimary();
      return secondary;
    } catch (RocksDBException e) {
      secondary.close();
      throw e;
    }
  }

  private static byte @Nullable [] watermarkIn(Path folder, Opening opening) {
    if (!Files.exists(folder.resolve("CURRENT"))) {
      return null;
    }
    try (RocksDB db = opening.open()) {
      return db.get(WATERMARK_KEY);
    } catch (RocksDBException e) {
      throw new UncheckedIOException(
          "cannot read " + folder + ": " + e.getMessage(), new IOException(e));
    }
  }

  /**
   * While its files are guarded, it stops writing in a folder that has been given other files.
   * RocksDB would go on reading the old ones, and would write over the new.
   */
  public void guardFiles(boolean on) {
    guarded = on ? new OpenFiles(folder) : null;
  }

  /** The node goes on from these records, and may confirm saves that no others hold. */
  public void noteAdopted() {
    try {
      if (Files.deleteIfExists(folder.resolve(UNUSED))) {
        PlainFiles.syncFolder(folder);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write in " + folder, e);
    }
  }

  /** Whether the guarded files have been moved away, deleted or written over. */
  public boolean isReplaced() {
    lock.readLock().lock();
    try {
      OpenFiles files = guarded;
      return files != null && files.areReplaced();
    } finally {
      lock.readLock().unlock();
    }
  }

  /** Throws if {@link #isReplaced}. */
  public void requireOwnFiles() {
    if (isReplaced()) {
      throw new ConfigException(folder, "has been replaced, so the node must start again");
    }
  }

  /** Of the data folder, in which this cache's folder is. */
  public Damage damage() {
    return damage;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return use(db -> db.get(key));
  }

  @Override
  public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
    use(
        db -> {
          try (Slice end = new Slice(after(prefix));
              ReadOptions bounded = new ReadOptions().setIterateUpperBound(end);
              RocksIterator records = db.newIterator(bounded)) {
            records.seek(Arrays.compareUnsigned(from, prefix) > 0 ? from : prefix);
            while (records.isValid() && visitor.test(records.key(), records.value())) {
              records.next();
            }
            records.status();
          }
          return null;
        });
  }

  @Override
  public byte @Nullable [] watermark() {
    return get(WATERMARK_KEY);
  }

  @Override
  public boolean passes(BiPredicate<Store, byte[]> comparison) {
    if (chain.isUnbroken()) {
      putOff = comparison;
      return true;
    }
    LOG.info("Comparing all of this disk's records with their digest");
    if (!Cache.super.passes(comparison)) {
      return false;
    }
    use(
        _ -> {
          chain.anchor(unsynced);
          return null;
        });
    return true;
  }

  /** Makes the comparison that was put off, if there is one. Nothing may be written meanwhile. */
  void requireWhole() {
    if (putOff instanceof BiPredicate<Store, byte[]> comparison
        && !Cache.super.passes(comparison)) {
      Damage.Found found = notAsSaved();
      damage.note(found);
      throw new UncheckedIOException(found.getMessage(), found);
    }
  }

  @Override
  public Path spareFile() {
    return folder.resolveSibling(folder.getFileName() + ".copy");
  }

  @Override
  public void apply(List<Write> writes, byte @Nullable [] watermark) {
    requireOwnFiles();
    use(
        db -> {
          try (WriteBatch batch = new WriteBatch()) {
            for (Write write : writes) {
              if (write.value() == null) {
                batch.delete(write.key());
              } else {
                batch.put(write.key(), write.value());
              }
            }
            if (watermark != null) {
              batch.put(WATERMARK_KEY, watermark);
            }
            if (format < dueFormat()) {
              writeFormat(db, dueFormat());
            }
            chain.write(unsynced, batch);
          }
          if (!merges) {
            beginMerges(db);
          }
          return null;
        });
  }

  @Override
  public void sync() {
    use(
        db -> {
          db.syncWal();
          return null;
        });
  }

  @Override
  public void clear() {
    requireOwnFiles();
    use(
        db -> {
          try (WriteBatch batch = new WriteBatch()) {
            batch.delete(WATERMARK_KEY);
            batch.deleteRange(new byte[0], END_OF_RECORDS);
            chain.write(unsynced, batch);
          }
          db.compactRange();
          return null;
        });
  }

  @Override
  public void setAside(@Nullable String why) {
    requireOwnFiles();
    long epoch = lastEpoch();
    scrubber.close();
    lock.writeLock().lock();
    try {
      Objects.requireNonNull(db).close();
      db = null;
      if (why == null) {
        Path aside =
            new Aside(damage.data(), Aside.REPLACED)
                .take(Instant.now(), List.of(folder.getFileName().toString()));
        LOG.warn("The keepers' copy replaces this disk's records, which are now in {}", aside);
      } else {
        damage.note(new Damage.Found(folder + ": " + why));
      }
      RocksDB opened = openUndamaged();
      db = opened;
      chain = chainOf(opened);
      putOff = null;
      guardFiles(guarded != null);
      scrubber = scrub(opened);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot set aside " + folder, e);
    } finally {
      lock.writeLock().unlock();
    }
    noteEpoch(epoch);
  }

  @Override
  public long lastEpoch() {
    byte[] stored = get(EPOCH_KEY);
    return stored == null ? 0 : ByteBuffer.wrap(stored).getLong();
  }

  @Override
  public void noteEpoch(long epoch) {
    requireOwnFiles();
    use(
        db -> {
          try (WriteBatch batch = new WriteBatch()) {
            batch.put(EPOCH_KEY, ByteBuffer.allocate(Long.BYTES).putLong(epoch).array());
            chain.write(unsynced, batch);
          }
          return null;
        });
    sync();
  }

  @Override
  public Membership formerKeepers() {
    return new FormerKeepers(damage.data()).read();
  }

  public HeldNote note() {
    return lastSave;
  }

  @Override
  public byte @Nullable [] lastSave() {
    byte[] mark = lastSave.read();
    requireOwnFiles(); // Or the mark would be that of other records.
    return mark;
  }

  @Override
  public void noteLastSave(byte[] mark) {
    lastSave.write(mark);
  }

  @Override
  public void close() {
    scrubber.close();
    lastSave.close();
    lock.writeLock().lock();
    try {
      if (isReplaced()) {
        db = null; // A close would delete the new tables, and write a manifest of the old.
      } else if (db != null) {
        db.close();
        db = null;
        unsynced.close();
        tuning.close();
      }
    } finally {
      lock.writeLock().unlock();
    }
  }

  private Scrubber scrub(RocksDB opened) {
    return new Scrubber(
        damage,
        pass -> {
          try {
            pass.check(opened);
            compareIfPutOff(opened, pass);
          } catch (RocksDBException | IOException e) {
            if (!isReplaced()) {
              throw e;
            }
          }
        });
  }

  private void compareIfPutOff(RocksDB opened, Scrubber pace) throws IOException {
    if (putOff instanceof BiPredicate<Store, byte[]> comparison) {
      try (var records = new PacedSnapshot(opened, pace)) {
        if (records.get(WATERMARK_KEY) instanceof byte[] watermark) {
          if (!comparison.test(records, watermark)) {
            throw notAsSaved();
          }
          putOff = null;
        }
      } catch (UncheckedIOException e) {
        throw Objects.requireNonNull(e.getCause());
      }
    }
  }

  private Damage.Found notAsSaved() {
    return new Damage.Found(folder + ": its records are not those that it saved");
  }

  /** Without a watermark no records count, so none can be missing. */
  private WriteChain chainOf(RocksDB opened) {
    try {
      WriteChain found = new WriteChain(opened);
      if (opened.get(WATERMARK_KEY) == null) {
        found.anchor(unsynced);
      }
      return found;
    } catch (RocksDBException e) {
      damage.note(e);
      throw new UncheckedIOException("cannot use " + folder, new IOException(e));
    }
  }

  /** A damaged cache is set aside, and the keepers then fill an empty one. */
  private RocksDB openUndamaged() {
    setAsideIfDamaged();
    try {
      return open();
    } catch (UncheckedIOException e) {
      if (!damage.note(e)) {
        throw e;
      }
      setAsideIfDamaged();
      return open();
    }
  }

  /** The records that the node last ran on are kept, however often their successors fail too. */
  private void setAsideIfDamaged() {
    String name = folder.getFileName().toString();
    if (damage.isNoted()) {
      try {
        damage.setAside(
            damage.aside().sets().stream()
                .filter(set -> Files.exists(set.resolve(name)))
                .filter(set -> !Files.exists(set.resolve(name).resolve(UNUSED)))
                .limit(1)
                .toList(),
            name);
      } catch (IOException e) {
        throw new UncheckedIOException("cannot read " + damage.aside().folder(), e);
      }
    }
    if (Files.notExists(folder) && Files.exists(damage.aside().folder())) {
      PlainFiles.write(folder.resolve(UNUSED), new byte[0]);
    }
  }

  private RocksDB open() {
    try {
      PlainFiles.createFolder(folder);
      ensureALog();
      RocksDB opened = RocksDB.open(tuning.options, folder.toString());
      try {
        byte found = opened.get(FORMAT_KEY) instanceof byte[] stored ? stored[0] : 1;
        if (found != 1 && found != 2) {
          throw new IOException("another release wrote it in format " + found);
        }
        writeFormat(opened, (byte) Math.max(found, dueFormat()));
        leaveFirstLog(opened);
        merges = false;
        if (opened.getColumnFamilyMetaData().levels().getFirst().files().size()
            > MOST_UNMERGED_TABLES) {
          beginMerges(opened);
        }
        return opened;
      } catch (RocksDBException | IOException e) {
        opened.close();
        throw e;
      }
    } catch (RocksDBException | IOException e) {
      throw new UncheckedIOException(
          "cannot open " + folder + ": " + e.getMessage(), new IOException(e));
    }
  }

  private static byte dueFormat() {
    return (byte) (EditionInForce.number() < EDITION_OF_FORMAT_2 ? 1 : 2);
  }

  private void writeFormat(RocksDB opened, byte next) throws RocksDBException {
    opened.put(FORMAT_KEY, new byte[] {next});
    format = next;
  }

  /**
   * Each log file names the one before it, except the first of an opening. Writes there would
   * outlast tables that a damaged manifest has dropped. The file must not be empty, or it stays.
   */
  private static void leaveFirstLog(RocksDB opened) throws RocksDBException {
    try (FlushOptions now = new FlushOptions().setAllowWriteStall(true)) {
      opened.flush(now);
    }
  }

  /**
   * A merge deletes tables by name. So none runs at a node that waits and writes nothing, whose
   * operator may be putting a backup in its folder.
   */
  private void beginMerges(RocksDB opened) throws RocksDBException {
    merges = true;
    opened.enableAutoCompaction(List.of(opened.getDefaultColumnFamily()));
  }

  /** RocksDB cannot look for a gap without a log file, and a power cut may have left none. */
  private void ensureALog() throws IOException, RocksDBException {
    try (var logs = Files.newDirectoryStream(folder, "*.log");
        Options plain = new Options().setCreateIfMissing(true).setDisableAutoCompactions(true)) {
      if (!logs.iterator().hasNext()) {
        RocksDB.open(plain, folder.toString()).close();
      }
    }
  }

  /** The first key beyond all those that start with the prefix. */
  static byte[] after(byte[] prefix) {
    for (int last = prefix.length - 1; last >= 0; last--) {
      if (prefix[last] != (byte) 0xFF) {
        byte[] end = Arrays.copyOf(prefix, last + 1);
        end[last]++;
        return end;
      }
    }
    return END_OF_RECORDS;
  }

  private interface Opening {
    RocksDB open() throws RocksDBException;
  }

  private static final class SilentLogger extends org.rocksdb.Logger {
    SilentLogger() {
      super(InfoLogLevel.HEADER_LEVEL);
    }

    @Override
    protected void log(InfoLogLevel level, String line) {}
  }

  private interface Call {
    byte @Nullable [] on(RocksDB db) throws RocksDBException;
  }

  private byte @Nullable [] use(Call call) {
    lock.readLock().lock();
    try {
      if (db == null) {
        throw new StoreClosed();
      }
      return call.on(db);
    } catch (RocksDBException e) {
      requireOwnFiles();
      damage.note(e);
      throw new UncheckedIOException("cannot use " + folder, new IOException(e));
    } finally {
      lock.readLock().unlock();
    }
  }
}
