package org.keelrow.protocol.party.channel;

import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.party.core.Stored;

/** What the funding policy must remember of a channel. */
final class FundingState extends Stored.Part implements Writable {
  /** Only ever appended to. */
  enum Mode {
    /** The owner funds it, by hand or by marks. */
    BY_OWNER,
    /** The neighbour opened it, and a hub matches what the neighbour has in it. */
    MATCHED,
    /** It replaces a closed channel, and is still to get what that held. */
    REFILLING,
    /** This party claimed it because the neighbour was absent. */
    LEFT,
    /** The owner closed it, so only marks of the neighbour's own open another. */
    CLOSED_BY_OWNER,
    /** Nothing follows from it: the neighbour cheated, or it has been replaced. */
    FINISHED,
    /** The owner has withdrawn from a match, which is no reason to fund it by the usual marks. */
    UNMATCHED,
    /** As {@link #REFILLING}, but the neighbour brought too little for the usual marks to apply. */
    ANSWERED,
    /** As {@link #FINISHED}, but what is still in it counts as a match. */
    MATCH_FINISHED
  }

  private Mode mode;
  private long since;
  private long refillTo;

  private FundingState(Mode mode, long since, long refillTo) {
    this.mode = mode;
    this.since = since;
    this.refillTo = refillTo;
  }

  static FundingState byOwner() {
    return new FundingState(Mode.BY_OWNER, 0, 0);
  }

  static FundingState read(In in) {
    return new FundingState(in.choice(Mode.values()), in.count(), in.cents());
  }

  Mode mode() {
    return mode;
  }

  boolean is(Mode one) {
    return mode == one;
  }

  boolean isFinished() {
    return mode == Mode.FINISHED || mode == Mode.MATCH_FINISHED;
  }

  void finish(long height) {
    if (!isFinished()) {
      become(mode == Mode.MATCHED ? Mode.MATCH_FINISHED : Mode.FINISHED, height);
    }
  }

  /** A match stays one until it is back, and is not opened again in any case. */
  void closeByOwner(long height) {
    if (!isFinished() && mode != Mode.MATCHED) {
      become(Mode.CLOSED_BY_OWNER, height);
    }
  }

  /** Whether a newcomer opened it, and the owner has never chosen to fund it. */
  boolean isANewcomers() {
    return mode == Mode.MATCHED || mode == Mode.UNMATCHED || mode == Mode.ANSWERED;
  }

  /** When it took its mode or, if it is matched, last carried a lease. */
  long since() {
    return since;
  }

  /** What this party's deposits are to come to, while it is refilling. */
  long refillTo() {
    return refillTo;
  }

  void become(Mode next, long height) {
    if (mode != next) {
      mode = next;
      since = height;
      save();
    }
  }

  void refill(Mode how, long cents, long height) {
    refillTo = cents;
    become(how, height);
    save();
  }

  void usedAt(long height) {
    since = height;
    saveWithTheNextChange();
  }

  @Override
  public void write(Out out) {
    out.choice(mode).count(since).count(refillTo);
  }
}
