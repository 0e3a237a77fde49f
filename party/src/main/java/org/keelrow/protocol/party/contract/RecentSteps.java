package org.keelrow.protocol.party.contract;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.core.RequestState;
import org.keelrow.protocol.party.core.Stored;

/** The last few steps of a contract that are in complete versions, for requests that repeat. */
final class RecentSteps extends Stored.Part {
  static final int MOST = 8;

  /**
   * A step, and the version that has it.
   *
   * @param mark the digest of its command if it is this end's request, which may have no other
   *     record, and is not the open; otherwise, or if an older release saved it, {@link
   *     RequestState#SOME_MARK}. It is stored apart.
   * @param height when this end's mark was done; otherwise, or if an older release saved it, 0
   */
  record Done(StepId step, long number, long mark, long height) {
    Done(StepId step, long number, long mark) {
      this(step, number, mark, 0);
    }
  }

  // What is stored of a step's mark.
  private static final int NOTHING = 0;
  private static final int DIGEST = 1;
  private static final int DIGEST_AND_HEIGHT = 2;

  /** Oldest first. */
  private final List<Done> steps;

  private boolean overflowed;

  /** When this end first took a mark whose age only its client knew, or 0 if it never has. */
  private long agedSince;

  RecentSteps(List<Done> steps, boolean overflowed) {
    this(steps, overflowed, 0);
  }

  /** It keeps the list. */
  RecentSteps(List<Done> steps, boolean overflowed, long agedSince) {
    this.agedSince = agedSince;
    this.steps = steps;
    this.overflowed = overflowed;
  }

  /** Reads what {@link #writeSteps} wrote. */
  static List<Done> readSteps(In in) {
    return in.list(
        MOST, i -> new Done(new StepId(Side.read(i), i.i64()), i.count(), RequestState.SOME_MARK));
  }

  void writeSteps(Out out) {
    out.count(steps.size());
    steps.forEach(done -> out.choice(done.step.by()).i64(done.step.id()).count(done.number));
  }

  /** Reads what {@link #writeMarks} wrote into the steps that it is for. */
  static List<Done> readMarks(In in, List<Done> steps) {
    List<Done> whole = new ArrayList<>(steps.size() + 1);
    for (Done done : steps) {
      long stored = in.upTo(DIGEST_AND_HEIGHT);
      whole.add(
          stored == NOTHING
              ? done
              : new Done(done.step, done.number, in.i64(), stored == DIGEST ? 0 : in.count() + 1));
    }
    return whole;
  }

  void writeMarks(Out out) {
    for (Done done : steps) {
      if (done.mark == RequestState.SOME_MARK) {
        out.u8(NOTHING);
      } else if (done.height == 0) {
        out.u8(DIGEST).i64(done.mark);
      } else {
        out.u8(DIGEST_AND_HEIGHT).i64(done.mark).count(done.height - 1);
      }
    }
  }

  List<Done> all() {
    return Collections.unmodifiableList(steps);
  }

  boolean isFull() {
    return steps.size() == MOST;
  }

  /** Whether steps have been pushed out. */
  boolean hasOverflowed() {
    return overflowed;
  }

  @Nullable Done get(StepId id) {
    for (Done done : steps) {
      if (done.step.equals(id)) {
        return done;
      }
    }
    return null;
  }

  void add(StepId id, long number, long mark, long height) {
    if (isFull()) {
      steps.removeFirst();
    }
    steps.remove(get(id));
    steps.add(new Done(id, number, mark, height));
    save();
  }

  long agedSince() {
    return agedSince;
  }

  /** Whether such a mark may be forgotten, if those that were filed before this height are. */
  boolean mayLackAgedMarks(long height) {
    return overflowed && agedSince > 0 && agedSince <= height;
  }

  void noteAgedMark(long height) {
    if (agedSince == 0) {
      agedSince = height;
      save();
    }
  }

  void overflow() {
    overflowed = true;
    save();
  }
}
