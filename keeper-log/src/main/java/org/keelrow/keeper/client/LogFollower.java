package org.keelrow.keeper.client;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Backoff;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.quorum.Message.Copy;
import org.keelrow.keeper.quorum.Message.Entries;
import org.keelrow.keeper.quorum.Message.Fetch;
import org.keelrow.keeper.quorum.Message.Report;
import org.keelrow.keeper.quorum.Message.Watch;
import org.keelrow.keeper.quorum.Restored;
import org.keelrow.keeper.quorum.Standby;
import org.keelrow.keeper.quorum.Standby.Verdict;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.wire.Source;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Warnings;
import org.slf4j.LoggerFactory;

/**
 * A copy of a node that does not serve. It brings its disk forward by the entries that are saved,
 * and asks the keepers after the other copy, until its {@link Standby} says to start. No keeper can
 * make it wait, except while it takes a full copy. One thread at a time.
 */
public final class LogFollower {
  private static final Warnings WARNINGS = new Warnings(LoggerFactory.getLogger(LogFollower.class));

  /** After this long with no reply, another keeper is asked for the same entries. */
  private static final long HEDGE_MILLIS = 300;

  /** It keeps up if it has read all that a keeper had committed this recently. */
  private static final long CAUGHT_UP_MILLIS = 2000;

  /** The network and the clock. */
  public interface Host {
    /** Returns false if that keeper is not connected. */
    boolean send(Endpoint keeper, Message message);

    /** A connection of its own, for bulk data. */
    Source connect(Endpoint keeper);

    /** By a steady clock, which also runs while the process is paused. */
    long millis();
  }

  private final Host host;
  private final LogKey key;
  private final Cache cache;
  private final Backoff backoff;
  private final boolean isPaired;
  private final Restore restore;
  private final UnsavedTail tail;
  private final Standby standby;

  /** When each keeper that owes entries was asked. It may be asked for one thing at a time. */
  private final Map<Endpoint, Long> asked = new HashMap<>();

  /** Those that cannot go on from this disk. */
  private final Set<Endpoint> offerCopies = new HashSet<>();

  private LastSave note;
  private List<Endpoint> wanted = List.of();
  private boolean seesLedger;
  private int turn;
  private long caughtUpAt;

  /** Checks the cache, or throws {@link StartRefused} if it is of another log. */
  public LogFollower(
      Host host,
      LogKey key,
      Cache cache,
      Backoff backoff,
      boolean isPaired,
      boolean hasJustBooted) {
    this.host = host;
    this.key = key;
    this.cache = cache;
    this.backoff = backoff;
    this.isPaired = isPaired;
    this.restore = new Restore(key, cache);
    this.tail = new UnsavedTail(key.proofs(), restore::watermark);
    this.note = LastSave.decode(key.id(), cache.lastSave());
    this.caughtUpAt = host.millis() - CAUGHT_UP_MILLIS;
    var self = new Standby.Self(cache.lastEpoch(), key.firstEpoch(), isPaired, hasJustBooted);
    this.standby = new Standby(self, key.proofs(), backoff, read(), host.millis());
  }

  public Standby standby() {
    return standby;
  }

  public Restore restore() {
    return restore;
  }

  /** Whether it could take over at once. */
  public boolean keepsUp() {
    return standby.isInTouch()
        && restore.reached().isSealed()
        && !restore.isAtOdds()
        && (host.millis() - caughtUpAt < CAUGHT_UP_MILLIS || standby.hasOutlivedTheOther());
  }

  /**
   * To be called about ten times a second.
   *
   * @param isWarm whether the node would serve from this disk without reading it all
   */
  public void tick(List<Endpoint> wanted, boolean seesLedger, boolean isWarm) {
    this.wanted = wanted;
    this.seesLedger = seesLedger;
    note = LastSave.decode(key.id(), cache.lastSave()); // An operator may have decided something.
    update();
    Watch watch = new Watch(host.millis(), isWarm && keepsUp());
    standby.keepers().forEach(keeper -> host.send(keeper, watch));
    if (standby.follows()) {
      fetch();
    }
  }

  /** Its last connection is gone, with any reply that was owed on it. */
  public void onReconnected(Endpoint keeper) {
    asked.remove(keeper);
    var _ = host.send(keeper, new Watch(host.millis(), false));
  }

  /**
   * Takes any message of a keeper.
   *
   * @throws StartRefused if the keepers have a later log that lacks this disk's saves
   */
  public void onMessage(Endpoint keeper, Message message) throws InterruptedException {
    update();
    if (message instanceof Report report) {
      standby.onReport(keeper, report);
    } else if ((message instanceof Entries || message instanceof Copy)
        && asked.remove(keeper) != null) {
      try {
        if (message instanceof Entries next) {
          onEntries(next);
        } else {
          onCopyOffered(keeper);
        }
      } catch (IOException e) {
        tail.clear();
        WARNINGS.warn("Cannot follow keeper {}: {}", keeper, e.getMessage());
      }
    }
  }

  /**
   * Null for as long as this copy is to follow.
   *
   * @param hasLastRecovery whether the ledger is known to name no recovery that the cache lacks
   */
  public @Nullable Takeover decide(BooleanSupplier hasLastRecovery) {
    update();
    // An epoch's first entry may note a recovery, and only a start puts an unsaved one on the disk.
    boolean mayBeInTail = tail.end().epoch() > restore.reached().epoch();
    Verdict verdict = standby.verdict(() -> mayBeInTail || hasLastRecovery.getAsBoolean());
    if (verdict == Verdict.TAKE_OVER) {
      backoff.onTakeover(host.millis());
    }
    return verdict == Verdict.FOLLOW
        ? null
        : new Takeover(
            verdict, restore, standby.latestEpoch(), isPaired && verdict != Verdict.START_UNASKED);
  }

  private void onEntries(Entries next) throws IOException {
    boolean gotFurther = tail.add(next.entries());
    update();
    boolean hasMore = next.head().isAfter(tail.end());
    if (gotFurther && hasMore) {
      fetch(); // The keeper reads the next while these are applied.
    }
    // A busy node's log always goes on past what is committed.
    if (gotFurther && (!hasMore || tail.end().seq() >= next.committed())) {
      caughtUpAt = host.millis();
    }
    List<Entry> saved = tail.takeSaved();
    if (!saved.isEmpty()) {
      restore.follow(saved);
      offerCopies.clear();
    }
  }

  /** One keeper's word is not enough to give up a disk, or a liar could keep a standby cold. */
  private void onCopyOffered(Endpoint keeper) throws IOException, InterruptedException {
    offerCopies.add(keeper);
    if (offerCopies.size() > 1 || !restore.reached().isSealed()) {
      tail.clear();
      try (Source from = host.connect(keeper)) {
        restore.from(from, restore.reached().next());
      }
      offerCopies.clear();
    }
  }

  /** Those that claim more take turns, since one may be lying. */
  private void fetch() {
    long now = host.millis();
    List<Endpoint> ahead =
        standby.ahead().stream().filter(each -> !asked.containsKey(each)).toList();
    if (!ahead.isEmpty() && asked.values().stream().allMatch(at -> now - at >= HEDGE_MILLIS)) {
      Endpoint keeper = ahead.get(Math.floorMod(turn++, ahead.size()));
      if (host.send(keeper, new Fetch(tail.fetchAfter()))) {
        asked.put(keeper, now);
      }
    }
  }

  private void update() {
    standby.update(host.millis(), read(), wanted, seesLedger);
  }

  private Restored read() {
    // A decision may name an entry that nothing shows to be saved. Only a start reads that far.
    boolean isDecided = note.sawLoss() && note.position().isAfter(restore.reached());
    boolean isFinal = isDecided || note.isFinalFor(restore.reached());
    return new Restored(
        tail.end(), tail.members(), note.position(), isFinal, note.sawLoss(), Set.of());
  }
}
