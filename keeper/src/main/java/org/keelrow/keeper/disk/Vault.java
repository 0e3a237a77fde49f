package org.keelrow.keeper.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.damage.Aside;
import org.keelrow.keeper.damage.Damage;
import org.keelrow.keeper.damage.Scrubber;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.keeper.seal.Seal;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.watch.Watchtower.Holdings;
import org.rocksdb.RocksDBException;

/**
 * All that a keeper holds for its nodes, each of which it knows by the id of its log. A change is
 * on disk after the next {@link #sync}. One thread uses it, except where a method says otherwise.
 */
public final class Vault implements AutoCloseable {
  /** Hears of new records, on any thread. */
  public interface Observer {
    /** {@link Vault#values} now shows this entry, which may not be saved yet. */
    void onEntry(Holdings log, Entry entry);

    /** A full copy replaced a node's records. */
    void onCopy(Holdings log);
  }

  /** Where a long read lets its thread do more urgent work. */
  public interface YieldPoint {
    void reached() throws InterruptedException;
  }

  /** Readers can cause a checkpoint only this often. */
  private static final long FRESH_COPY_NANOS = 2_000_000_000L;

  private final RandomGenerator random = new SecureRandom();
  private final Map<Fingerprint, Shelf> shelves = new ConcurrentHashMap<>();
  private final Accounts accounts;
  private final Set<Integer> spaces = ConcurrentHashMap.newKeySet();
  private final Database database;
  private final AppendLog log;
  private final OlderEntries older;
  private final WriteBehind writeBehind;
  private final List<Observer> observers = new CopyOnWriteArrayList<>();
  private final Intake intake;
  private final AtomicInteger checkpointsInIntake = new AtomicInteger();
  private final HeldLogs held;

  /** Those that have ceased to be blank since the last sync. */
  private final Set<Fingerprint> caughtUp = new HashSet<>();

  /** Those that have committed entries since the last sync. */
  private final Set<Shelf> advanced = new HashSet<>();

  private final List<Integer> dropped = new ArrayList<>();

  /** Where in the log each one that is catching up will go on. */
  private final Map<Object, Long> readers = new HashMap<>();

  private final Path folder;
  private final Limits limits;
  private boolean replaying = true;
  private boolean hasOlderEntries;
  private boolean checkpointWanted;
  private long checkpointedAt;
  private long nextFreshCopy = System.nanoTime();

  public Vault(Path folder, Limits limits) throws IOException {
    this.folder = folder;
    this.limits = limits;
    this.accounts = new Accounts(limits.mostAccounts());
    new OldFolder(folder, limits).convert();
    held = new HeldLogs(folder);
    intake = new Intake(limits);
    database = new Database(folder.resolve("records"), limits);
    log = new AppendLog(folder.resolve("log"), limits);
    older = new OlderEntries(log);
    writeBehind = new WriteBehind(database, limits);
    try {
      recover();
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Opens files that were set aside, with only the heap of a full copy. Any thread may call it. */
  public Vault openBeside(Path set) throws IOException {
    return new Vault(set, new Limits(limits.segmentBytes(), limits.segments(), limits.copyBytes()));
  }

  public void observe(Observer observer) {
    observers.add(observer);
  }

  public Replica replica(Fingerprint node) {
    return shelf(node).replica;
  }

  /** Brings {@link #values} up to date with the tails. To be called ten times a second. */
  public void tick() {
    shelves.values().forEach(Shelf::tick);
  }

  /**
   * Plans a reply, and keeps the log that follows it until the reader asks again or {@link
   * #forgetReader ends}. Otherwise a copy that outlasts the log would have to be made again.
   */
  public Upload upload(Object reader, Fingerprint node, List<Position> asked) {
    Shelf shelf = shelf(node);
    if (needsOlderEntries(node, asked)) {
      Map<Fingerprint, EntryIndex> found = older.find().join();
      for (Shelf each : shelves.values()) {
        each.index = found.getOrDefault(each.node, new EntryIndex()).followedBy(each.index);
      }
      hasOlderEntries = true;
    }
    List<Position> after = asked.stream().map(shelf.index::resolve).toList();
    shelf.index.forgetBelow(log.start());
    readers.put(
        reader,
        after.stream()
            .mapToLong(shelf.index::addressAfter)
            .filter(address -> address >= 0)
            .findFirst()
            .orElse(writeBehind.durableBelow()));
    keepForReaders();
    Upload upload = Upload.plan(shelf, after, log, database);
    // The last checkpoint may be too old for the reader, who will then ask again.
    if (upload instanceof Upload.FullCopy && System.nanoTime() - nextFreshCopy >= 0) {
      nextFreshCopy = System.nanoTime() + FRESH_COPY_NANOS;
      checkpointWanted = true;
    }
    return upload;
  }

  /** Done once {@link #upload} would not wait for the disk. */
  public CompletableFuture<?> prepareUpload(Fingerprint node, List<Position> asked) {
    return needsOlderEntries(node, asked) ? older.find() : CompletableFuture.completedFuture(true);
  }

  /** Begins to read the part of the log that the start left out. Any thread may call it. */
  public void findOlderEntries() {
    var _ = older.find();
  }

  public void forgetReader(Object reader) {
    readers.remove(reader);
    keepForReaders();
  }

  /** To be called between requests, since one round of them can commit more than the heap holds. */
  public void syncIfFull() {
    if (isStageFull()) {
      sync();
    }
  }

  /** Puts all changes so far on disk. */
  public void sync() {
    advanced.forEach(shelf -> log(new Change.Committed(shelf.node, shelf.replica.committed())));
    advanced.clear();
    log.sync();
    caughtUp.forEach(node -> held.set(node, true));
    caughtUp.clear();
    // A full copy starts at a checkpoint, which must be well within the retained log.
    if (checkpointWanted
        || isStageFull()
        || log.filesSince(checkpointedAt) >= Math.max(1, limits.segments() * 3 / 8)) {
      checkpoint();
    }
    intake.handOverIfDue();
    log.release(writeBehind.durableBelow());
  }

  /**
   * Whether a node may add these to its entries that are not known to be saved. It may hold as much
   * of the room for them as stays free, so a few nodes cannot shut out the rest.
   */
  public boolean hasRoomFor(Fingerprint node, List<Entry> entries) {
    long more = 0;
    for (Entry entry : entries) {
      more += entry.heapBytes();
    }
    long free = limits.unsavedBytes() - more;
    for (Shelf shelf : shelves.values()) {
      free -= shelf.replica.unsavedBytes();
    }
    return entries.isEmpty() || replica(node).unsavedBytes() + more <= free;
  }

  /** Starts to take in a full copy of some node's records. Any thread may call it. */
  public IncomingCopy beginCopy() {
    return new IncomingCopy(database, newSpace(), limits);
  }

  /** Takes on the accounts of a finished copy and of entries after it, unless they are too many. */
  public boolean defend(Fingerprint node, IncomingCopy copy, List<Entry> after) {
    return accounts.admit(shelf(node), copy.accounts(), after);
  }

  /** What to tell a node that has more accounts than its limit, or null. Any thread may call it. */
  public @Nullable String excessOfAccounts(Fingerprint node) {
    return accounts.excess(node);
  }

  /** Makes a finished copy the node's records. Its replica has already restarted from there. */
  public void install(Fingerprint node, IncomingCopy copy, Position at) {
    Shelf shelf = shelf(node);
    shelf.install(copy.keep(), at);
    database.noteNew(shelf.space());
    copy.accounts().forEach(account -> accounts.note(shelf, account));
    observers.forEach(observer -> observer.onCopy(shelf));
    checkpointWanted = true;
  }

  /**
   * Makes good a blank log from the files that last held it. Any thread but its own may call it.
   *
   * @param ownThread runs a task on this vault's thread, and waits for it
   */
  public void takeBack(Fingerprint node, Vault aside, Executor ownThread)
      throws IOException, InterruptedException {
    Replica.Stored old = aside.replica(node).stored();
    aside.compareWithSeal(node).run();
    if (old.blank() || aside.replica(node).condition() != Replica.Condition.SOUND) {
      throw new Damage.Found(aside.folder + " has lost records of log " + node.brief());
    }
    try (IncomingCopy copy = beginCopy();
        Upload records = aside.upload(this, node, List.of())) {
      Message.Copy part;
      do {
        part = (Message.Copy) records.read();
        copy.add(part.writes());
      } while (!part.last());
      copy.finish();
      ownThread.execute(
          () -> shelf(node).takeBack(old, () -> install(node, copy, old.committed())));
    }
  }

  /** The accounts that it has held records of: a live view that only grows, for any thread. */
  public Set<Integer> accounts() {
    return accounts.all();
  }

  /**
   * The committed value of a key and those in the tail, as far as an answer can reach, at each node
   * that has it. One that is missing comes with the next {@link Observer#onEntry}. Any thread may
   * call it.
   */
  public List<byte[]> values(byte[] key) {
    return logsOf(Records.account(key)).stream()
        .flatMap(each -> each.values(key).stream())
        .toList();
  }

  /** The same values, log by log. Any thread may call it. */
  public Collection<? extends Holdings> logsOf(int account) {
    return accounts.holdersOf(account);
  }

  public Collection<? extends Holdings> logs() {
    return shelves.values();
  }

  /**
   * Gives each node's records of notices as they were last written, whether or not that is known to
   * be saved. Any thread may call it.
   */
  public void readNotices(int mostOfEach, BiConsumer<Fingerprint, Stream<byte[]>> reader) {
    Map<Integer, List<byte[]>> staged = writeBehind.noticeKeys();
    for (Shelf shelf : shelves.values()) {
      int space = shelf.space();
      Map<Blob, Writes> tail = shelf.tail().notices(mostOfEach);
      Stream<Blob> committed =
          Stream.concat(
                  staged.getOrDefault(space, List.of()).stream(),
                  database.noticeKeys(space, mostOfEach).stream())
              .map(Blob::new);
      reader.accept(
          shelf.node,
          Stream.concat(tail.keySet().stream(), committed)
              .distinct()
              .limit(mostOfEach)
              .flatMap(
                  key ->
                      Stream.ofNullable(
                          tail.get(key) instanceof Writes last
                              ? last.value()
                              : writeBehind.answerPart(space, key.bytes()))));
    }
  }

  /** One of a node's committed records, as it was a moment ago. Any thread may call it. */
  public byte @Nullable [] committedValue(Fingerprint node, byte[] key) {
    Shelf shelf = shelves.get(node);
    return shelf == null ? null : writeBehind.get(shelf.space(), key);
  }

  /** Completes once {@link #committedValue} shows all that is committed so far. */
  public CompletableFuture<Boolean> commitsShown() {
    var shown = new CompletableFuture<Boolean>();
    afterCommits(() -> shown.complete(true));
    intake.handOver();
    return shown;
  }

  /** The seal of a node's committed records, if they have one. */
  public @Nullable Seal seal(Fingerprint node) {
    return seal(shelf(node).space());
  }

  /** The seal of its last entry, saved or not, if it holds anything of this log. */
  public @Nullable Seal lastSeal(Fingerprint node) {
    if (!(shelves.get(node) instanceof Shelf shelf)) {
      return null;
    }
    List<Entry> tail = shelf.replica.tail();
    return tail.isEmpty() ? seal(shelf.space()) : Seal.in(tail.getLast());
  }

  @Nullable Seal seal(int space) {
    byte[] value = writeBehind.get(space, Seal.key());
    try {
      return value == null ? null : Seal.decode(value);
    } catch (Malformed notASeal) {
      return null; // A node can write anything, and must not stop a keeper that others need.
    }
  }

  /**
   * The last of a node's committed positions that is known to be saved. A copy may be of a state
   * that never was, so until an entry follows it only the node's word in the seal counts.
   */
  public Position saved(Fingerprint node) {
    Shelf shelf = shelf(node);
    Seal seal = seal(node);
    if (seal == null || (shelf.isAsCopied() && seal.saved() == 0)) {
      return Position.START;
    }
    return shelf.isAsCopied()
        ? new Position(seal.epoch(), seal.saved())
        : shelf.replica.committed();
  }

  /**
   * Links the stored records of all nodes into a folder of their own, on which a keeper can start.
   * Only later sets for the same node displace it. Any thread may call it.
   */
  public synchronized Path keepRecordsAside(Fingerprint node) throws IOException {
    Path set =
        new Aside(folder.resolve(Aside.REPLACED), node.brief()).take(Instant.now(), List.of());
    database.linkInto(set.resolve("records"));
    return set;
  }

  /** Keeps entries of a node's tail that a later log lacks. */
  public void keepDropped(Fingerprint node, List<Entry> entries) {
    if (!replaying && !entries.isEmpty()) {
      DroppedEntries.keep(folder, node, entries);
    }
  }

  /** About how much disk a node's records take. Any thread may call it. */
  public long bytes(Fingerprint node) {
    Shelf shelf = shelves.get(node);
    return shelf == null ? 0 : database.bytes(shelf.space()) + writeBehind.bytes(shelf.space());
  }

  @Override
  public void close() throws IOException {
    older.close();
    intake.close();
    writeBehind.close();
    log.close();
    database.close();
  }

  /** Whether a node's records are known to be those of their seal. Any thread may call it. */
  public boolean isSound(Fingerprint node) {
    return shelves.get(node) instanceof Shelf shelf && database.isSound(shelf.space());
  }

  /** The nodes that it holds a log of. Any thread may call it. */
  public List<Fingerprint> nodes() {
    return List.copyOf(shelves.keySet());
  }

  /**
   * Reads all of a node's stored records, on any thread, and compares them with their seal.
   *
   * @return what is to be run on the vault's thread, to tell the replica
   */
  public Runnable compareWithSeal(Fingerprint node) throws InterruptedException {
    return compareWithSeal(node, () -> {});
  }

  /** The same, and it yields every few thousand records. */
  public Runnable compareWithSeal(Fingerprint node, YieldPoint yieldPoint)
      throws InterruptedException {
    Shelf shelf = Objects.requireNonNull(shelves.get(node));
    Database.Contents contents = database.read(node);
    if (contents == null) {
      return () -> {};
    }
    // The list of accounts has no seal, and may have lost a table too.
    Set<Integer> found = new HashSet<>();
    boolean sound =
        contents.matchesSeal(
            account -> {
              accounts.note(shelf, account);
              if (found.size() < Accounts.MOST_PER_NODE) {
                found.add(account);
              }
            },
            yieldPoint);
    database.noteAccounts(contents.checkpoint().space(), found);
    database.noteCompared(contents.checkpoint().space(), sound);
    return () -> {
      if (shelf.space() == contents.checkpoint().space()) {
        shelf.replica.setCondition(sound ? Replica.Condition.SOUND : Replica.Condition.DAMAGED);
      }
    };
  }

  /** Reads all of its files once. The scrubber's thread calls it. */
  public void check(Scrubber scrubber) throws IOException, RocksDBException {
    database.check(scrubber);
    log.check(scrubber::restIfDue);
  }

  void log(Change change) {
    if (!replaying) {
      log.append(change.encode());
    }
  }

  void logEntry(Shelf shelf, Change.Appended appended) {

    if (!replaying) {
      shelf.index.add(appended.entry(), log.append(appended.encode()));
    }
  }

  void onCommitted(Shelf shelf, Entry entry) {
    if (!replaying) {
      advanced.add(shelf);
    }
    int space = shelf.space();
    intake.add(
        () -> {
          writeBehind.add(space, entry.writes());
          shelf.announce(entry);
        },
        (int) entry.heapBytes());
  }

  byte @Nullable [] answerPart(int space, byte[] key) {
    return writeBehind.answerPart(space, key);
  }

  boolean defend(Shelf shelf, Entry entry) {
    return accounts.admit(shelf, List.of(), List.of(entry));
  }

  boolean wasJustRefused(Fingerprint node) {
    return accounts.wasJustRefused(node);
  }

  void announce(Shelf shelf, Entry entry) {
    observers.forEach(observer -> observer.onEntry(shelf, entry));
  }

  /** Runs a task on another thread, once {@link #values} shows all that is committed so far. */
  void afterCommits(Runnable task) {
    intake.add(task, 0);
  }

  /** The note that it holds a log is on disk only while all that it has confirmed is there too. */
  void noteBlank(Fingerprint node, boolean blank) {
    if (blank) {
      caughtUp.remove(node);
      held.set(node, false);
    } else {
      caughtUp.add(node);
    }
  }

  /** Deletes a space's records with the next checkpoint. */
  void drop(int space) {
    dropped.add(space);
  }

  /** Waits until the checkpoints so far are in the database. */
  void awaitStored() {
    intake.awaitIdle();
    writeBehind.awaitIdle();
    log.release(writeBehind.durableBelow());
  }

  boolean needsOlderEntries(Fingerprint node, List<Position> asked) {
    Shelf shelf = shelf(node);
    return !hasOlderEntries
        && asked.stream()
            .map(shelf.index::resolve)
            .takeWhile(at -> !shelf.replica.holds(at) && !shelf.index.holds(at))
            .anyMatch(at -> at.seq() <= shelf.replica.head().seq());
  }

  private void keepForReaders() {
    log.keepForReaders(readers.values().stream().reduce(Long.MAX_VALUE, Math::min));
  }

  private void recover() throws IOException {
    long highest = 0;
    for (Checkpoint checkpoint : database.checkpoints(Checkpoint::decode)) {
      addShelf(checkpoint);
      // The checkpoints are in tables of their own, which may have been lost too.
      if (checkpoint.committed().isSealed()
          && !(seal(checkpoint.space()) instanceof Seal seal
              && seal.position().equals(checkpoint.committed()))) {
        database.noteCompared(checkpoint.space(), false);
      }
      highest = Math.max(highest, checkpoint.address());
    }
    log.replay(highest, this::replay);
    replaying = false;
    checkpoint();
    awaitStored();
    for (Shelf shelf : shelves.values()) {
      spaces.add(shelf.space());
      if (shelf.replica.committed().isSealed() && !database.isSound(shelf.space())) {
        shelf.replica.setCondition(Replica.Condition.UNCHECKED);
      }
      database.accounts(shelf.space()).forEach(account -> accounts.note(shelf, account));
      for (Entry entry : shelf.replica.tail()) {
        for (Writes each = new Writes(entry.writes()); each.next(); ) {
          accounts.note(shelf, each.account());
        }
      }
    }
    for (Fingerprint node : held.all()) {
      if (!shelves.containsKey(node)) {
        held.set(node, false); // The note has outlived the records.
      }
    }
    // Any other space is a copy that a crash cut short.
    List<Integer> unfinished = new ArrayList<>(database.spaces());
    unfinished.removeAll(spaces);
    database.commit(List.of(), unfinished);
  }

  private void replay(byte[] record, long address) {
    Change change = Change.decode(record);
    if (change instanceof Change.Installed first && !shelves.containsKey(change.node())) {
      addShelf(change.node(), first.space());
    }
    Shelf shelf = shelves.get(change.node());
    if (shelf != null) {
      shelf.replay(change, address);
    }
    if (isStageFull()) {
      checkpoint();
    }
  }

  private void checkpoint() {
    checkpointWanted = false;
    checkpointedAt = log.end();
    List<Checkpoint> checkpoints = new ArrayList<>();
    for (Shelf shelf : shelves.values()) {
      shelf.index.forgetBelow(log.start());
      Checkpoint checkpoint = shelf.takeCheckpoint(checkpointedAt);
      if (checkpoint != null) {
        checkpoints.add(checkpoint);
      }
    }
    List<Integer> spacesToDrop = List.copyOf(dropped);
    long address = checkpointedAt;
    dropped.clear();
    checkpointsInIntake.incrementAndGet();
    intake.add(
        () -> {
          writeBehind.store(checkpoints, spacesToDrop, address);
          checkpointsInIntake.decrementAndGet();
        },
        0);
    intake.handOver();
  }

  private boolean isStageFull() {
    return checkpointsInIntake.get() == 0 && writeBehind.isFullWith(intake.bytes());
  }

  private Shelf shelf(Fingerprint node) {
    Shelf shelf = shelves.get(node);
    if (shelf == null) {
      shelf = addShelf(node, newSpace());
      shelf.install(shelf.space(), Position.START);
      database.noteNew(shelf.space());
    }
    return shelf;
  }

  private Shelf addShelf(Fingerprint node, int space) {
    return addShelf(new Checkpoint(node, 0, space, Replica.Stored.EMPTY, false));
  }

  private Shelf addShelf(Checkpoint start) {
    Shelf shelf = new Shelf(this, start, !held.contains(start.node()));
    shelves.put(start.node(), shelf);
    return shelf;
  }

  private int newSpace() {
    int space;
    do {
      space = random.nextInt(1, Integer.MAX_VALUE);
    } while (!spaces.add(space));
    return space;
  }
}
