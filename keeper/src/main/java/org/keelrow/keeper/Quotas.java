package org.keelrow.keeper;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.File;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.disk.Vault;
import org.keelrow.keeper.quorum.Message.Room;
import org.keelrow.net.Fingerprint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one node from filling the disk for all the others. A node that is over its limit is told to
 * open nothing, and still has room to restart and hand off. One that is far over it is refused.
 */
final class Quotas implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Quotas.class);
  private static final long MB = 1_000_000;

  /** A node is over its limit when it holds this many times the free space. */
  private static final int TIMES_FREE = 4;

  private static final int TIMES_FREE_TO_REFUSE = 19;
  private static final int QUOTAS_TO_REFUSE = 2;

  /** How a node stands that has stored too much. */
  record Excess(boolean refused, String reason) {}

  private final Vault vault;
  private final ToLongFunction<Fingerprint> historyBytes;
  private final SyncLoop loop;
  private final Supplier<Roster> roster;
  private final File data;
  private final Map<Fingerprint, Excess> excesses = new HashMap<>(); // On the loop.
  private final Set<Fingerprint> untold = new HashSet<>(); // On the loop.
  private final Map<Fingerprint, Room> untoldRoom = new HashMap<>(); // On the loop.
  private final Map<Fingerprint, Long> arriving = new HashMap<>(); // Guarded by this.
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().name("quotas").factory());

  Quotas(
      Vault vault,
      ToLongFunction<Fingerprint> historyBytes,
      SyncLoop loop,
      Supplier<Roster> roster,
      Path data) {
    this.vault = vault;
    this.historyBytes = historyBytes;
    this.loop = loop;
    this.roster = roster;
    this.data = data.toFile();
  }

  void start() {
    var _ = thread.scheduleWithFixedDelay(this::check, 0, 1, SECONDS);
  }

  /** Null if a node may hold so many bytes. */
  static @Nullable Excess judge(long held, @Nullable Integer quotaMb, long free) {
    return judge(held, 0, quotaMb, free);
  }

  /**
   * The same for its saves. It cannot shrink its history, so that leaves it one quota for records,
   * in which to settle and leave.
   */
  static @Nullable Excess judge(long records, long history, @Nullable Integer quotaMb, long free) {
    long held = records + history;
    long quota = quotaMb == null ? Long.MAX_VALUE : quotaMb * MB;
    if (held <= quota && held <= TIMES_FREE * free) {
      return null;
    }
    boolean refused =
        (records + Math.min(history, quota)) / QUOTAS_TO_REFUSE > quota
            || held > TIMES_FREE_TO_REFUSE * free;
    String limit =
        held > quota ? "its quota_mb is " + quotaMb : "only " + free / MB + " MB are free";
    String outcome = refused ? "nothing more is saved" : "it should open nothing";
    return new Excess(
        refused, "its records take " + held / MB + " MB and " + limit + ", so " + outcome);
  }

  /** The most that a node with this quota can have stored before it is refused. */
  static long mostBytes(int quotaMb) {
    return (QUOTAS_TO_REFUSE + 1) * MB * quotaMb;
  }

  /** How much more a node may store before it is over its limit. */
  static long room(long held, @Nullable Integer quotaMb, long free) {
    long onTheDisk = (TIMES_FREE * free - held) / (TIMES_FREE + 1);
    return Math.max(0, quotaMb == null ? onTheDisk : Math.min(onTheDisk, quotaMb * MB - held));
  }

  /** On the loop: the node's room, at most once a second. */
  @Nullable Room takeRoom(Fingerprint node) {
    return untoldRoom.remove(node);
  }

  /** On the loop. */
  @Nullable Excess excess(Fingerprint node) {
    return excesses.get(node);
  }

  /** On the loop: the node's excess, at most once a second. */
  @Nullable Excess takeNotice(Fingerprint node) {
    return untold.remove(node) ? excess(node) : null;
  }

  /**
   * Sets disk aside for a full copy, unless the node could not save after it and its others on
   * their way. From any thread.
   */
  synchronized boolean reserve(Fingerprint node, long bytes) {
    long free = freeBytes() - arriving.values().stream().mapToLong(Long::longValue).sum() - bytes;
    if (free < 0
        || (judge(arriving.getOrDefault(node, 0L) + bytes, roster.get().quotaMb(node), free)
                instanceof Excess excess
            && excess.refused())) {
      return false;
    }
    arriving.merge(node, bytes, Long::sum);
    return true;
  }

  /** The copy has been installed or dropped. */
  synchronized void release(Fingerprint node, long bytes) {
    arriving.merge(node, -bytes, Long::sum);
  }

  /**
   * Whether so many bytes beside all that it has would leave the node able to save. From any
   * thread.
   */
  boolean hasRoomForMore(Fingerprint node, long bytes) {
    Excess excess = judge(bytes(node) + bytes, roster.get().quotaMb(node), freeBytes() - bytes);
    return excess == null || !excess.refused();
  }

  /** What a node's records and history take. From any thread. */
  long bytes(Fingerprint node) {
    return vault.bytes(node) + historyBytes.applyAsLong(node);
  }

  long freeBytes() {
    return data.getUsableSpace();
  }

  @Override
  public void close() {
    thread.close();
  }

  private void check() {
    Roster now = roster.get();
    long free = freeBytes();
    for (Fingerprint node : now.byLog().keySet()) {
      long records = vault.bytes(node);
      long history = historyBytes.applyAsLong(node);
      long held = records + history;
      Integer quotaMb = now.quotaMb(node);
      Excess ofBytes = judge(records, history, quotaMb, free);
      Excess excess =
          ofBytes == null && vault.excessOfAccounts(node) instanceof String reason
              ? new Excess(false, reason)
              : ofBytes;
      loop.execute(() -> apply(node, excess, new Room(room(held, quotaMb, free), held)));
    }
  }

  private void apply(Fingerprint node, @Nullable Excess excess, Room room) {
    Excess before = excess == null ? excesses.remove(node) : excesses.put(node, excess);
    if (excess == null && before != null) {
      LOG.info("Node {} is within its limit again", roster.get().name(node));
    } else if (excess != null && (before == null || before.refused() != excess.refused())) {
      LOG.error("Node {} has stored too much: {}", roster.get().name(node), excess.reason());
    }
    untold.add(node);
    untoldRoom.put(node, room);
    vault.replica(node).setRefusing(excess != null && excess.refused());
  }
}
