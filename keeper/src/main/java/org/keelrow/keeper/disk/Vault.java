package org.keelrow.keeper.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.random.RandomGenerator;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.store.Records;

/**
 * All that a keeper holds for its nodes. A change is on disk after the next {@link #sync}. One
 * thread uses it, except where a method says otherwise.
 */
public final class Vault implements AutoCloseable {
  /** Rewrites of a key within this time or size reach the database as one. */
  private static final long CHECKPOINT_NANOS = 2_000_000_000L;

  private static final long CHECKPOINT_BYTES = 24 << 20;

  /** Hears of new records, on the vault's thread. */
  public interface Observer {
    /** An entry is now known to be saved. */
    void onEntry(Entry entry);

    /** A full copy replaced a node's records, or another keeper has confirmed part of a tail. */
    void onOtherChange();
  }

  private final RandomGenerator random = new SecureRandom();
  private final long incarnation = random.nextLong();
  private final Map<Fingerprint, Shelf> shelves = new HashMap<>();
  private final Map<Integer, Set<Shelf>> byAccount = new ConcurrentHashMap<>();
  private final Set<Integer> spaces = ConcurrentHashMap.newKeySet();
  private final Database database;
  private final AppendLog log;
  private final WriteBehind writeBehind;
  private final List<Observer> observers = new ArrayList<>();
  private boolean replaying = true;
  private long committedBytes;

  /** The log below this address is released, or soon will be. */
  private long neededFrom;

  private long nextCheckpointNanos = System.nanoTime();

  public Vault(Path folder, Limits limits) throws IOException {
    database = new Database(Files.createDirectories(folder.resolve("records")));
    log = new AppendLog(folder.resolve("log"), limits);
    writeBehind = new WriteBehind(database);
    recover();
  }

  /** A number that is new at each start. */
  public long incarnation() {
    return incarnation;
  }

  public void observe(Observer observer) {
    observers.add(observer);
  }

  public Replica replica(Fingerprint node) {
    return shelf(node).replica;
  }

  public Upload upload(Fingerprint node, List<Position> after) {
    Shelf shelf = shelf(node);
    shelf.index.forgetBelow(log.start());
    return Upload.plan(shelf, after, log, database);
  }

  /** Puts all changes so far on disk. It must also be called now and then when there are none. */
  public void sync() {
    log.sync();
    if (committedBytes >= CHECKPOINT_BYTES || System.nanoTime() - nextCheckpointNanos >= 0) {
      checkpoint();
    }
  }

  /** Starts to take in a full copy of some node's records. Any thread may call it. */
  public IncomingCopy beginCopy() {
    return new IncomingCopy(database, newSpace());
  }

  /** Makes a finished copy the node's records, unless its replica has meanwhile come further. */
  public boolean install(Fingerprint node, IncomingCopy copy, Position position) {
    Shelf shelf = shelf(node);
    boolean accepted = shelf.replica.onCopy(position);
    if (accepted) {
      shelf.install(copy.keep(), position);
      copy.accounts().forEach(account -> noteAccount(account, shelf));
      observers.forEach(Observer::onOtherChange);
      nextCheckpointNanos = System.nanoTime();
    }
    return accepted;
  }

  /** The accounts that it has held records of: a live view that only grows, for any thread. */
  public Set<Integer> accounts() {
    return byAccount.keySet();
  }

  /**
   * The entries whose writes {@link #values} may not show yet, in runs. A run is of one node, and
   * either all or none of it is known to be saved.
   */
  public List<List<Entry>> recent() {
    List<List<Entry>> recent = new ArrayList<>(writeBehind.waiting());
    shelves.values().forEach(shelf -> recent.addAll(shelf.recent()));
    return recent;
  }

  /** What the database has under a key, for each node that has it. Any thread may call it. */
  public List<byte[]> values(byte[] key) {
    return byAccount.getOrDefault(Records.account(key), Set.of()).stream()
        .map(shelf -> database.get(shelf.space(), key))
        .filter(Objects::nonNull)
        .toList();
  }

  @Override
  public void close() throws IOException {
    writeBehind.close();
    log.close();
    database.close();
  }

  void log(Change change) {
    if (!replaying) {
      log.append(change.encode());
    }
  }

  void logEntry(Shelf shelf, Change.Appended appended) {
    noteAccounts(appended.entry(), shelf);
    if (!replaying) {
      shelf.index.add(appended.entry(), log.append(appended.encode()));
    }
  }

  void onCommitted(Entry entry) {
    committedBytes += entry.writes().length;
    observers.forEach(observer -> observer.onEntry(entry));
  }

  void onShared() {
    observers.forEach(Observer::onOtherChange);
  }

  private void recover() throws IOException {
    long highest = 0;
    for (Checkpoint checkpoint : database.checkpoints()) {
      shelves.put(checkpoint.node(), new Shelf(this, incarnation, checkpoint));
      highest = Math.max(highest, checkpoint.address());
    }
    log.replay(highest, this::replay);
    replaying = false;
    checkpoint();
    writeBehind.awaitIdle();
    log.release(writeBehind.durableBelow());
    for (Shelf shelf : shelves.values()) {
      spaces.add(shelf.space());
      database.accounts(shelf.space()).forEach(account -> noteAccount(account, shelf));
      shelf.replica.stored().tail().forEach(entry -> noteAccounts(entry, shelf));
    }
    // Any other space is a copy that a crash cut short.
    List<Integer> unfinished = new ArrayList<>(database.spaces());
    unfinished.removeAll(spaces);
    database.write(batch -> unfinished.forEach(batch::drop));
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
    if (committedBytes >= CHECKPOINT_BYTES) {
      checkpoint();
    }
  }

  private void checkpoint() {
    boolean flush = log.wantsReleased() > neededFrom;
    if (flush) {
      neededFrom = log.end();
    }
    List<WriteBehind.Update> updates = new ArrayList<>();
    for (Shelf shelf : shelves.values()) {
      shelf.index.forgetBelow(log.start());
      WriteBehind.Update update = shelf.takeUpdate(neededFrom, log.end());
      if (update != null) {
        updates.add(update);
      }
    }
    writeBehind.add(updates, committedBytes, log.end(), flush);
    log.release(writeBehind.durableBelow());
    committedBytes = 0;
    nextCheckpointNanos = System.nanoTime() + CHECKPOINT_NANOS;
  }

  private Shelf shelf(Fingerprint node) {
    Shelf shelf = shelves.get(node);
    if (shelf == null) {
      shelf = addShelf(node, newSpace());
      shelf.install(shelf.space(), Position.START);
    }
    return shelf;
  }

  private Shelf addShelf(Fingerprint node, int space) {
    Shelf shelf =
        new Shelf(this, incarnation, new Checkpoint(node, 0, space, Replica.Stored.EMPTY));
    shelves.put(node, shelf);
    return shelf;
  }

  private int newSpace() {
    int space;
    do {
      space = random.nextInt(1, Integer.MAX_VALUE);
    } while (!spaces.add(space));
    return space;
  }

  private void noteAccounts(Entry entry, Shelf shelf) {
    int last = -1;
    for (Writes writes = new Writes(entry.writes()); writes.next(); ) {
      if (writes.account() != last && writes.account() >= 0) {
        last = writes.account();
        noteAccount(last, shelf);
      }
    }
  }

  private void noteAccount(int account, Shelf shelf) {
    if (shelf.accounts.add(account)) {
      byAccount.computeIfAbsent(account, _ -> new CopyOnWriteArraySet<>()).add(shelf);
    }
  }
}
