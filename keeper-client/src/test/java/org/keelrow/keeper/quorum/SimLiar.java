package org.keelrow.keeper.quorum;

import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.keelrow.keeper.quorum.Message.Copy;
import org.keelrow.keeper.quorum.Message.Entries;
import org.keelrow.keeper.quorum.Message.Pledge;
import org.keelrow.keeper.quorum.Message.Probe;
import org.keelrow.keeper.quorum.Message.State;
import org.keelrow.keeper.quorum.Message.Summary;

/** A keeper that keeps a true log, and tells some kinds of lie about it, now and then or always. */
final class SimLiar extends SimKeeper {
  private enum Lie {
    LATER_EPOCH,
    LONGER_LOG,
    EMPTY_LOG,
    CONFIRMS_ANYTHING,
    CONFIRMS_NOTHING,
    NEW_VIEWS,
    RESTARTS,
    HOLDS_A_PLEDGE,
    FORGED_ENTRIES,
    UNSAVED_ENTRIES
  }

  private static final Position FAR = new Position(1L << 40, 1L << 40);

  private final Random random;
  private final SavedLog referee;
  private final Set<Lie> lies = EnumSet.noneOf(Lie.class);
  private final int percent;

  /** All three must have answered each other once, or the log never begins. */
  boolean lying;

  SimLiar(Random random, SavedLog referee) {
    super(random, referee);
    this.random = random;
    this.referee = referee;
    this.percent = random.nextBoolean() ? 100 : 30;
    for (int i = random.nextInt(4); i >= 0; i--) {
      lies.add(Lie.values()[random.nextInt(Lie.values().length)]);
    }
  }

  /** Whether it is as good as silent to a keeper that restarts, which then has to wait for it. */
  boolean canHoldUpAMerge() {
    return lies.contains(Lie.LATER_EPOCH)
        || lies.contains(Lie.LONGER_LOG)
        || lies.contains(Lie.FORGED_ENTRIES)
        || lies.contains(Lie.UNSAVED_ENTRIES);
  }

  /** Its next start is that of a new and honest keeper. */
  void replace() {
    lies.clear();
    emptyDisk();
  }

  @Override
  boolean shows(Position claim) {
    return super.shows(claim) && !tells(Lie.FORGED_ENTRIES);
  }

  @Override
  Message told(Message truth) {
    return switch (truth) {
      case State state -> told(state);
      case Summary summary -> told(summary);
      case Probe probe when tells(Lie.RESTARTS) ->
          new Probe(random.nextLong(), probe.head(), Pledge.TAKE_BACK, 0);
      case Entries _, Copy _ when tells(Lie.FORGED_ENTRIES) -> forged();
      case Entries _, Copy _ when tells(Lie.UNSAVED_ENTRIES) -> unsaved();
      default -> truth;
    };
  }

  private State told(State truth) {
    long matched = truth.matched();
    if (tells(Lie.CONFIRMS_ANYTHING)) {
      matched += random.nextBoolean() ? random.nextInt(5) : random.nextLong();
    } else if (tells(Lie.CONFIRMS_NOTHING)) {
      matched = State.NO_MATCH;
    }
    return new State(
        truth.round(),
        tells(Lie.NEW_VIEWS) ? random.nextLong() : truth.view(),
        truth.counts(),
        told(truth.promise()),
        told(truth.head()),
        matched);
  }

  private Summary told(Summary truth) {
    boolean pledge = tells(Lie.HOLDS_A_PLEDGE);
    return new Summary(
        pledge ? Promise.NONE : told(truth.promise()),
        told(truth.head()),
        truth.confirmed(),
        pledge || truth.holdsPledge(),
        pledge || truth.covers(),
        truth.waitsForThird(),
        truth.view());
  }

  private Promise told(Promise truth) {
    return tells(Lie.LATER_EPOCH) ? Promise.unproven(FAR.epoch()) : truth;
  }

  private Position told(Position head) {
    if (tells(Lie.LONGER_LOG)) {
      return FAR;
    }
    return tells(Lie.EMPTY_LOG) ? Position.START : head;
  }

  private Message forged() {
    if (referee.all().isEmpty() || random.nextInt(4) == 0) {
      return new Copy(FAR, 0, true, new byte[0]);
    }
    Entry real = recent();
    return new Entries(
        FAR, FAR.seq(), List.of(new Entry(real.position(), real.epoch(), new byte[1])));
  }

  /** Entries that a node did write, but that may have been passed by. */
  private Message unsaved() {
    if (referee.all().isEmpty()) {
      return Entries.NONE;
    }
    return random.nextInt(4) == 0
        ? new Copy(recent().position(), 0, true, new byte[0])
        : new Entries(FAR, FAR.seq(), List.of(recent()));
  }

  private Entry recent() {
    List<Entry> all = referee.all();
    return all.get(all.size() - 1 - random.nextInt(Math.min(all.size(), 8)));
  }

  private boolean tells(Lie lie) {
    return lying && lies.contains(lie) && random.nextInt(100) < percent;
  }

  @Override
  public String toString() {
    return "a keeper that tells " + lies + " " + percent + "% of the time";
  }
}
