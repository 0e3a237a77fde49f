package org.keelrow.keeper.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.rocksdb.SizeApproximationFlag.INCLUDE_FILES;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSets;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.damage.Scrubber;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.seal.Seal;
import org.keelrow.keeper.seal.StateDigest;
import org.keelrow.net.Descriptors;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;

/**
 * RocksDB, which is given records only as whole sorted files. Any thread may use it.
 *
 * <p>A key starts with a 4-byte <em>space</em>. Each node's records have their own, so that a full
 * copy can be built beside the records that it will replace. Space 0 of the default family has each
 * node's {@link Checkpoint}.
 */
final class Database implements AutoCloseable {
  static final int CHECKPOINTS = 0;
  private static final ThreadLocal<byte[]> ANSWER_PARTS =
      ThreadLocal.withInitial(() -> new byte[Records.ANSWER_PART]);
  private static final byte[] EMPTY = new byte[0];

  /** In the default family, before all spaces. */
  private static final byte[] TABLE_LIST = {0};

  /** Stored with that list, which cannot name the accounts' tables since RocksDB makes those. */
  private static final byte[] ACCOUNT_COUNT = {0, 0};

  private static final String NEW_FILE = ".new";
  private static final int RECORDS_BETWEEN_YIELDS = 4096;

  /** A node's records, as of the checkpoint. After a crash they may be ahead until the next. */
  record Contents(Checkpoint checkpoint, byte @Nullable [] seal, Cursor records) {
    /** Reads and closes the records. Those from before sealing have nothing to differ from. */
    boolean matchesSeal(IntConsumer eachAccount, Vault.YieldPoint yieldPoint)
        throws InterruptedException {
      Position position = checkpoint.committed();
      StateDigest found = new StateDigest();
      try (records) {
        int account = -1;
        long read = 0;
        for (Write next; position.isSealed() && (next = records.next()) != null; ) {
          if (Thread.interrupted()) {
            throw new InterruptedException();
          }
          if (++read % RECORDS_BETWEEN_YIELDS == 0) {
            yieldPoint.reached();
          }
          if (Records.account(next.key()) != account) {
            account = Records.account(next.key());
            eachAccount.accept(account);
          }
          if (!Seal.isKey(next.key())) {
            found.add(next);
          }
        }
      }
      return !position.isSealed() || Seal.names(seal, position, found);
    }
  }

  private final Path folder;
  private final Tuning tuning;
  private final Limits limits;
  private final RocksDB db;
  private final Merges merges;
  private final List<ColumnFamilyHandle> handles = new ArrayList<>();
  private final List<ColumnFamilyHandle> families;

  /** A key for each space and account with records, since finding them by seeks takes long. */
  private final ColumnFamilyHandle accountKeys;

  private final Map<Integer, IntSet> accountsBySpace = new ConcurrentHashMap<>();
  private final Set<Integer> sound = ConcurrentHashMap.newKeySet();
  private final AtomicLong filesWritten = new AtomicLong();

  Database(Path folder, Limits limits) throws IOException {
    this(folder, limits, Descriptors.forTables());
  }

  Database(Path folder, Limits limits, int openTables) throws IOException {
    this.tuning = new Tuning(openTables);
    this.folder = folder;
    this.limits = limits;
    try (var unfinished = Files.newDirectoryStream(folder, "*" + NEW_FILE)) {
      for (Path file : unfinished) {
        Files.delete(file);
      }
    }
    List<ColumnFamilyDescriptor> all = new ArrayList<>();
    for (int family = 0; family < Family.COUNT; family++) {
      all.add(new ColumnFamilyDescriptor(Family.name(family).getBytes(UTF_8), tuning.records));
    }
    all.add(new ColumnFamilyDescriptor("accounts".getBytes(UTF_8), tuning.small));
    all.add(new ColumnFamilyDescriptor("garbage".getBytes(UTF_8), tuning.small));
    all.add(new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, tuning.small));
    db = Rocks.call(() -> RocksDB.open(tuning.database, folder.toString(), all, handles));
    families = handles.subList(0, Family.COUNT);
    ColumnFamilyHandle counts = handles.get(Family.COUNT + 1);
    accountKeys = handles.get(Family.COUNT);
    try (RocksIterator each = db.newIterator(accountKeys)) {
      each.seekToFirst();
      for (byte[] key; (key = Cursor.keyAt(each)) != null; each.next()) {
        noteAccount(ByteBuffer.wrap(key).getLong());
      }
    }
    boolean lacksAccounts =
        Rocks.call(() -> db.get(ACCOUNT_COUNT)) instanceof byte[] count
            && ByteBuffer.wrap(count).getLong() > accountCount();
    if (Rocks.call(() -> db.get(TABLE_LIST)) instanceof byte[] stored) {
      TableList last = TableList.decode(stored);
      if (!lacksAccounts && last.tables().equals(TableList.of(db, families, sound).tables())) {
        sound.addAll(last.sound());
      } else {
        listTables(); // At once, since new tables may get the names of lost ones.
      }
    }
    merges = new Merges(db, families, counts, tuning, limits, this::listTables);
    merges.makeFit();
  }

  /** For {@link OldFolder}. */
  void convertOldLayouts() {
    new OldLayouts(this, db, tuning, limits)
        .convert(families, handles.getLast(), handles.get(Family.COUNT + 1));
  }

  /**
   * Returns when the records are on disk. A crash may keep only some, which does no harm: they are
   * saved, and the entries since the last checkpoint are applied again.
   *
   * @param afterStep gets the bytes written so far, after each megabyte
   */
  void add(Stage stage, LongConsumer afterStep) {
    add(stage, afterStep, this::listTables);
  }

  /** The same, and no {@link #read} sees the records before {@code then} has run. */
  void add(Stage stage, LongConsumer afterStep, Runnable then) {
    List<Long> found = new ArrayList<>();
    LongConsumer note =
        account -> {
          if (noteAccount(account)) {
            found.add(account);
          }
        };
    Map<ColumnFamilyHandle, Path> files = new HashMap<>();
    long[] garbage = new long[Family.COUNT];
    long written = 0;
    for (int family = 0; family < Family.COUNT; family++) {
      long before = written;
      Path path = folder.resolve(filesWritten.incrementAndGet() + NEW_FILE);
      ColumnFamilyHandle handle = families.get(family);
      GarbageSample sample = new GarbageSample(limits, key -> storedBytes(handle, key));
      try (SortedFile file =
          new SortedFile(tuning, path, note, bytes -> afterStep.accept(before + bytes))) {
        stage.visitSorted(family, file.and(sample));
        garbage[family] = sample.bytes();
        written += file.bytes();
        if (file.finish()) {
          files.put(handle, path);
        }
      }
    }
    // First, so that no space holds records unnoticed.
    storeAccounts(found);
    synchronized (this) {
      files.forEach(
          (family, path) ->
              Rocks.run(
                  () -> db.ingestExternalFile(family, List.of(path.toString()), tuning.ingestion)));
      then.run();
    }
    for (int family = 0; family < Family.COUNT; family++) {
      merges.noteGarbage(family, garbage[family]);
    }
    merges.review();
  }

  /** Stores the checkpoints and drops the spaces, in one step and on disk. */
  synchronized void commit(List<Checkpoint> checkpoints, Collection<Integer> dropped) {
    sound.removeAll(dropped);
    dropped.forEach(accountsBySpace::remove);
    write(
        batch -> {
          listTables(batch);
          for (Checkpoint checkpoint : checkpoints) {
            batch.put(key(CHECKPOINTS, checkpoint.node().bytes()), checkpoint.encode());
          }
          for (int space : dropped) {
            for (ColumnFamilyHandle family : handles.subList(0, Family.COUNT + 1)) {
              batch.deleteRange(family, prefix(space), prefix(space + 1));
            }
          }
        });
    for (int space : dropped) {
      for (int family = 0; family < Family.COUNT; family++) {
        merges.noteGarbage(family, bytes(space, families.get(family)));
      }
      merges.review();
    }
  }

  /** Whether a space is known to have lost nothing since it was found to match its seal. */
  boolean isSound(int space) {
    return sound.contains(space);
  }

  /** For a space that is empty or was proven as it came. The next {@link #commit} stores that. */
  void noteNew(int space) {
    sound.add(space);
  }

  /** Stores those of a space's accounts that its list had lost. */
  synchronized void noteAccounts(int space, Collection<Integer> accounts) {
    storeAccounts(
        accounts.stream()
            .map(account -> (long) space << 32 | Integer.toUnsignedLong(account))
            .filter(this::noteAccount)
            .toList());
  }

  void noteCompared(int space, boolean matches) {
    if (matches ? sound.add(space) : sound.remove(space)) {
      listTables();
    }
  }

  private synchronized void listTables() {
    write(this::listTables);
  }

  private void listTables(WriteBatch batch) throws RocksDBException {
    batch.put(TABLE_LIST, TableList.of(db, families, sound).encode());
    batch.put(ACCOUNT_COUNT, ByteBuffer.allocate(Long.BYTES).putLong(accountCount()).array());
  }

  private long accountCount() {
    return accountsBySpace.values().stream().mapToLong(IntSet::size).sum();
  }

  private void storeAccounts(List<Long> found) {
    write(
        batch -> {
          for (long account : found) {
            batch.put(accountKeys, ByteBuffer.allocate(Long.BYTES).putLong(account).array(), EMPTY);
          }
        });
  }

  /** Makes a database of the same files in a new folder. No {@link #commit} comes in between. */
  synchronized void linkInto(Path other) {
    try (var files = org.rocksdb.Checkpoint.create(db)) {
      Rocks.run(() -> files.createCheckpoint(other.toString()));
    }
  }

  byte @Nullable [] get(int space, byte[] key) {
    return Rocks.call(() -> db.get(families.get(Family.of(key, 0, key.length)), key(space, key)));
  }

  /** The rest stays off the heap, since many threads may each meet a value of megabytes. */
  byte @Nullable [] answerPart(int space, byte[] key) {
    byte[] part = ANSWER_PARTS.get();
    int length =
        Rocks.call(
            () -> db.get(families.get(Family.of(key, 0, key.length)), key(space, key), part));
    return length == RocksDB.NOT_FOUND ? null : Arrays.copyOf(part, Math.min(length, part.length));
  }

  /** The keys of a space's notices, up to so many. It skips each account's channels. */
  List<byte[]> noticeKeys(int space, int most) {
    List<byte[]> keys = new ArrayList<>();
    try (RocksIterator each = db.newIterator(families.get(Family.CHANNELS))) {
      each.seek(prefix(space));
      for (int steps = 0;
          steps < most
              && Cursor.keyAt(each) instanceof byte[] at
              && ByteBuffer.wrap(at).getInt() == space;
          steps++) {
        byte[] key = Arrays.copyOfRange(at, Integer.BYTES, at.length);
        byte[] first = Records.prefix(Records.account(key), Records.Kind.NOTICES);
        if (Records.holdsNotices(key)) {
          keys.add(key);
        }
        if (Arrays.compareUnsigned(key, first) < 0) {
          each.seek(key(space, first));
        } else {
          each.next();
        }
      }
    }
    return keys;
  }

  /** Opens a node's records, if it has a checkpoint. No {@link #commit} comes in between. */
  synchronized @Nullable Contents read(Fingerprint node) {
    byte[] value = Rocks.call(() -> db.get(key(CHECKPOINTS, node.bytes())));
    if (value == null) {
      return null;
    }
    Checkpoint checkpoint = Checkpoint.decode(value);
    List<RocksIterator> each = Rocks.call(() -> db.newIterators(families, tuning.uncached));
    return new Contents(
        checkpoint, get(checkpoint.space(), Seal.key()), new Cursor(each, checkpoint.space()));
  }

  List<Checkpoint> checkpoints(Function<byte[], Checkpoint> decoder) {
    List<Checkpoint> all = new ArrayList<>();
    try (Cursor cursor = new Cursor(List.of(db.newIterator()), CHECKPOINTS)) {
      for (Write each = cursor.next(); each != null && each.value() != null; each = cursor.next()) {
        all.add(decoder.apply(each.value()));
      }
    }
    return all;
  }

  /** The spaces that have had records. */
  Set<Integer> spaces() {
    return Set.copyOf(accountsBySpace.keySet());
  }

  List<Integer> accounts(int space) {
    return List.copyOf(accountsBySpace.getOrDefault(space, IntSet.of()));
  }

  /** About how much disk a space takes, with the old values that wait for a merge. */
  long bytes(int space) {
    return families.stream().mapToLong(family -> bytes(space, family)).sum();
  }

  @Override
  public void close() {
    merges.close();
    handles.forEach(ColumnFamilyHandle::close);
    db.close();
    tuning.close();
  }

  void check(Scrubber scrubber) throws RocksDBException {
    scrubber.check(db);
  }

  static byte[] prefix(int space) {
    return key(space, EMPTY);
  }

  private long bytes(int space, ColumnFamilyHandle family) {
    try (Slice from = new Slice(prefix(space));
        Slice to = new Slice(prefix(space + 1))) {
      return db.getApproximateSizes(family, List.of(new Range(from, to)), INCLUDE_FILES)[0];
    }
  }

  private int storedBytes(ColumnFamilyHandle family, byte[] key) {
    int length = Rocks.call(() -> db.get(family, key, EMPTY));
    return length == RocksDB.NOT_FOUND ? 0 : key.length + length;
  }

  /** Takes a space and an account as one number, and says whether they are to be stored. */
  private boolean noteAccount(long both) {
    IntSet accounts =
        accountsBySpace.computeIfAbsent(
            (int) (both >> 32), _ -> IntSets.synchronize(new IntOpenHashSet()));
    return accounts.size() < Accounts.MOST_PER_NODE && accounts.add((int) both);
  }

  interface Changes {
    void addTo(WriteBatch batch) throws RocksDBException;
  }

  /** Makes them in one step and on disk. */
  void write(Changes changes) {
    try (WriteBatch batch = new WriteBatch()) {
      Rocks.run(() -> changes.addTo(batch));
      if (batch.count() > 0) {
        Rocks.run(() -> db.write(tuning.synced, batch));
      }
    }
  }

  private static byte[] key(int space, byte[] key) {
    return ByteBuffer.allocate(Integer.BYTES + key.length).putInt(space).put(key).array();
  }
}
