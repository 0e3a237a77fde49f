package org.keelrow.keeper.client;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Adoption;
import org.keelrow.keeper.quorum.Draft;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Promise;
import org.keelrow.keeper.quorum.Restored;
import org.keelrow.keeper.quorum.Writer;
import org.keelrow.keeper.seal.Junction;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.seal.Sealer;
import org.keelrow.keeper.wire.Source;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Warnings;
import org.keelrow.protocol.store.Write;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's start: the slow work that its {@link Writer} needs before it can write. It reads from
 * keepers that are ahead of the node's disk, and refills those that are behind it.
 */
public final class Start {
  private static final Logger LOG = LoggerFactory.getLogger(Start.class);
  private static final Warnings WARNINGS = new Warnings(LOG);

  /** Epochs count milliseconds from here, in 2023, and have room until 2058. */
  private static final long ERA_MILLIS = 1_700_000_000_000L;

  static final int EPOCH_RANDOM_BITS = 20;

  public static final String QUORUM = "a quorum of its keepers that are up and have caught up";

  /** Ends the words for any wait for keepers. */
  public static final String WAY_OUT =
      ". Keepers that have restarted together wait for all the rest. If a keeper is gone for good,"
          + " run keelrow recover";

  private static final String KEEPERS_LOST =
      "this node's keepers have lost records, and its own disk may lack its last confirmed saves."
          + " Nothing was changed. Restore the keepers' disks, or run keelrow recover to see what"
          + " each holds and go on from that";

  /** The network, the clock and the threads. */
  public interface Host extends Writer.Network {
    /** A connection of its own, for bulk data. */
    Source connect(Endpoint keeper);

    /** Runs a refill beside the start, unless one of this keeper is under way or has just ended. */
    void inBackground(Endpoint keeper, Runnable refill);

    /** As {@link Consent#allows}. */
    default boolean mayStep() {
      return true;
    }

    long millis();

    int random(int bound);
  }

  private final Object lock;
  private final Host host;
  private final LogKey key;
  private final Cache cache;
  private final Restore restore;
  private final Clearance clearance;
  private final Writer writer;

  private LastSave note;
  private boolean lacksClearance;
  private @Nullable Opening opening;

  /** An epoch's first entry. */
  private record Opening(Appender appender, List<Write> writes, Watermark after) {}

  /**
   * Begins to fence.
   *
   * @param lock guards the writer. The start takes it, but never while it reads from a keeper.
   */
  public Start(
      Object lock,
      Host host,
      LogKey key,
      Cache cache,
      Takeover from,
      List<Endpoint> wanted,
      long windowBytes) {
    this.lock = lock;
    this.host = host;
    this.key = key;
    this.cache = cache;
    this.restore = from.restore();
    this.clearance = from.clearance();
    this.note = LastSave.decode(key.id(), cache.lastSave());
    this.writer =
        new Writer(
            host,
            floor -> promiseAbove(Math.max(floor, from.latestEpoch())),
            key.proofs(),
            windowBytes,
            restored(wanted),
            wanted);
    if (from.yields()) {
      writer.yieldToLaterEpochs();
    }
    if (restore.reached().equals(Position.START)) {
      LOG.info("This node's disk is empty, so it will copy all that its keepers hold");
    }
  }

  public Writer writer() {
    return writer;
  }

  /**
   * Does what can be done now. It is to be called until the writer writes or is fenced.
   *
   * @return whether it got further, so that the next call need not wait for news
   * @throws StartRefused if an operator must choose which records to go on from
   */
  public boolean step() throws InterruptedException {
    note = LastSave.decode(key.id(), cache.lastSave()); // An operator may have decided something.
    lacksClearance = false;
    if (!host.mayStep()) {
      return false;
    }
    boolean isDue;
    synchronized (lock) {
      if (writer.phase() != Writer.Phase.FENCING) {
        Watermark state = restore.watermark();
        writer.toRefill().forEach(keeper -> host.inBackground(keeper, () -> refill(keeper, state)));
        return false;
      }
      writer.onRestored(restored(writer.adoption().wanted()));
      if (writer.phase() == Writer.Phase.FENCED) {
        return true;
      }
      isDue = !Unsealed.isLog(restore.reached()) && isDue();
    }
    if (isDue && adoptIfCleared()) {
      return true;
    }
    Optional<Endpoint> source;
    Map<Endpoint, Position> heads;
    boolean heardAll;
    synchronized (lock) {
      source = writer.adoption().nextSource();
      heads = writer.adoption().heads();
      heardAll = writer.adoption().hasHeardAll();
    }
    if (source.isPresent()) {
      return read(source.get(), requireNonNull(heads.get(source.get())));
    }
    return heardAll && !restore.reached().isSealed() && convert(heads);
  }

  /**
   * Once the writer writes and no refill runs: brings the cache to its first entry, and returns
   * what makes the rest.
   */
  public Appender finish() {

    Opening saved = requireNonNull(opening);
    restore.reach(saved.after(), saved.writes());
    cache.sync();
    // From now on saves are confirmed that the note may lack, so it must not be final.
    cache.noteLastSave(LastSave.running(key.id(), saved.after().position()).encode());
    return saved.appender();
  }

  /** What the start needs, for an operator. */
  public String waitsFor() {
    if (lacksClearance) {
      return "the ledger to show that its keepers have its latest records";
    }
    synchronized (lock) {
      Map<Endpoint, Position> heads = writer.adoption().heads();
      List<Endpoint> silent =
          writer.keepers().stream().filter(each -> !heads.containsKey(each)).toList();
      if (silent.isEmpty() && note.hasLostMostOf(new Membership(writer.adoption().wanted()))) {
        return "keelrow recover to be run again, since the keepers that it declared lost are back";
      }
      boolean needsAll =
          writer.phase() == Writer.Phase.FENCING
              && !heads.isEmpty()
              && writer.adoption().verdict() == Adoption.Verdict.AWAIT_ALL;
      return (needsAll ? "all of its keepers" : QUORUM)
          + (note.position().isAfter(restore.reached())
              ? ", and for one with this node's last saves"
              : "")
          + noAnswerFrom(silent);
    }
  }

  /** When an epoch began by its node's clock, in milliseconds since 1970. It may be later. */
  public static long millisOf(long epoch) {
    Position at = new Position(epoch, 0);
    long first = at.isRekeyed() ? Position.FIRST_REKEYED_EPOCH : Position.FIRST_SEALED_EPOCH;
    return at.isSealed() ? ERA_MILLIS + ((epoch - first) >> EPOCH_RANDOM_BITS) : 0;
  }

  /** What follows the words for what a start waits for. */
  public static String noAnswerFrom(List<Endpoint> silent) {
    return silent.isEmpty() ? "" : ". It has no answer from " + silent + WAY_OUT;
  }

  private Restored restored(List<Endpoint> wanted) {
    Watermark at = restore.watermark();
    note = note.beside(wanted);
    boolean isFinal = note.isFinalFor(at.position());
    return new Restored(
        at.position(),
        at.position().equals(Position.START) ? cache.formerKeepers() : at.members(),
        at.savedOr(note),
        isFinal,
        note.sawLoss(),
        isFinal || (note.isFinal() && !at.position().isSealed())
            ? Set.copyOf(note.lost())
            : Set.of());
  }

  private boolean isDue() {
    return switch (writer.adoption().verdict()) {
      case AWAIT_QUORUM, AWAIT_ALL -> false;
      case ADOPT, REINSTATE -> true;
      case REFUSE -> throw new StartRefused(KEEPERS_LOST);
    };
  }

  /** The answer may take long, so the start then looks at its consent and its keepers again. */
  private boolean adoptIfCleared() throws InterruptedException {
    Optional<List<Write>> cleared = clearance.clear(cache, givenUp());
    lacksClearance = cleared.isEmpty();
    if (cleared.isEmpty() || !host.mayStep()) {
      return false;
    }
    synchronized (lock) {
      boolean isStillDue = writer.phase() == Writer.Phase.FENCING && isDue();
      if (isStillDue) {
        adopt(cleared.get());
      }
      return isStillDue;
    }
  }

  private Clearance.GivenUp givenUp() {
    if (note.givesUpSaves() && note.isFinalFor(restore.reached())) {
      return Clearance.GivenUp.SAVES;
    }
    return note.lost().isEmpty() ? Clearance.GivenUp.NOTHING : Clearance.GivenUp.KEEPERS;
  }

  private void adopt(List<Write> more) {
    Draft draft = writer.draft();
    Junction junction = new Junction(draft.previous(), draft.epoch());
    if (note.isFinalFor(draft.previous())) {
      cache.sync();
      cache.noteLastSave(note.with(junction).encode());
    }
    if (draft.position().isRekeyed()
        && draft.previous().isSealed()
        && !draft.previous().isRekeyed()) {
      // The next step fences again, and refills the keepers with that.
      restore.reseal(junction, note.givesUpSaves());
      return;
    }
    List<Write> writes = new ArrayList<>(more);
    if (!draft.previous().equals(Position.START) || note.givesUpSaves()) {
      writes.add(junction.write(note.givesUpSaves()));
    }
    Appender appender = new Appender(key, restore.watermark(), draft.epoch());
    Appender.Signed first = appender.sign(draft, List.of(new Sealer(key, cache).seal(writes)));
    opening = new Opening(appender, writes, first.after());
    writer.adopt(draft, first.writes());
  }

  private boolean read(Endpoint keeper, Position head) throws InterruptedException {
    Position before = restore.reached();
    try (Source from = host.connect(keeper)) {
      restore.from(from, head, () -> needsCopyFrom(keeper));
    } catch (IOException e) {
      WARNINGS.warn("Cannot restore from keeper {}: {}", keeper, e.getMessage());
      synchronized (lock) {
        writer.adoption().onReadFailed(keeper);
      }
    }
    return restore.reached().isAfter(before);
  }

  private boolean needsCopyFrom(Endpoint keeper) {
    synchronized (lock) {
      return writer.adoption().needsCopyFrom(keeper);
    }
  }

  private boolean convert(Map<Endpoint, Position> heads) throws InterruptedException {
    try {
      return new Unsealed(key, cache, restore, note).convert(heads, host::connect);
    } catch (IOException e) {
      WARNINGS.warn("Cannot restore the records of release 0.4: {}", e.getMessage());
      return false;
    }
  }

  private void refill(Endpoint keeper, Watermark state) {
    WARNINGS.warn("Refilling keeper {} from this node's disk, which has more", keeper);
    try (Source to = host.connect(keeper)) {
      new Refill(key, to, state).send(cache);
    } catch (IOException e) {
      WARNINGS.warn("Keeper {} was not refilled, and its log says why: {}", keeper, e.getMessage());
    }
  }

  /**
   * The disk hears of an epoch before any keeper does, so no later start on it can be below. The
   * clock only makes it likely that it is above one that a copy on another disk promised at a
   * single keeper before it died. The random bits keep two copies from choosing the same one.
   */
  private Promise promiseAbove(long floor) {
    long least = Math.max(Math.max(floor, cache.lastEpoch()), key.firstEpoch());
    long byClock = (key.firstEpoch() >> EPOCH_RANDOM_BITS) + host.millis() - ERA_MILLIS;
    long epoch =
        Math.max((least >> EPOCH_RANDOM_BITS) + 1, byClock) << EPOCH_RANDOM_BITS
            | host.random(1 << EPOCH_RANDOM_BITS);
    cache.noteEpoch(epoch);
    return key.notary().promise(epoch);
  }
}
