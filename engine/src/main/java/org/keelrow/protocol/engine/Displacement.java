package org.keelrow.protocol.engine;

import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.party.core.CallsDue;

/**
 * Whether an engine's marks must give way to its margin steps. They do while the steps are too slow
 * for their calls, and stopping marks can help: steps are still being made, and this node has been
 * behind with its mail. So a slow or dead peer stops no marks on a node that has time to spare. See
 * journal/steps-before-marks.md.
 */
final class Displacement {
  /** Fewer steps than this are not late for lack of room. */
  static final int FEWEST_STEPS = 32;

  /** The pace is an average over about so many blocks, since steps end in waves. */
  private static final int BLOCKS_OF_PACE = 3;

  private final Params params;
  private final long mailIsLateAfterNanos;
  private long height;

  /** When the oldest mail arrived of that which came since the last flush. */
  private long arrivedNanos = Long.MAX_VALUE;

  private long lateAt = Long.MIN_VALUE / 2;
  private long behindAt = Long.MIN_VALUE / 2;
  private long movedAt = Long.MIN_VALUE / 2;
  private double pace;
  private boolean isOn;

  Displacement(Params params, long mailIsLateAfterNanos) {
    this.mailIsLateAfterNanos = mailIsLateAfterNanos;
    this.params = params;
  }

  boolean isOn() {
    return isOn;
  }

  void onMail(long arrived) {
    arrivedNanos = Math.min(arrivedNanos, arrived);
  }

  /** One pause, as for a collection, does not put a node behind. */
  void onFlush(long nanos) {
    if (arrivedNanos < nanos - mailIsLateAfterNanos && lateAt < height) {
      behindAt = height - lateAt <= BLOCKS_OF_PACE ? height : behindAt;
      lateAt = height;
    }
    arrivedNanos = Long.MAX_VALUE;
  }

  /** With the calls of all the engine's parties. */
  void onBlock(long newHeight, CallsDue.Standing calls) {
    height = newHeight;
    // Each call counts twice at most, so one who stalls its steps cannot keep marks out for long.
    movedAt = calls.added() + calls.met() > 0 ? height : movedAt;
    pace += (calls.met() - pace) / BLOCKS_OF_PACE;
    isOn =
        calls.waiting() >= FEWEST_STEPS
            && calls.neededABlock() > pace
            && height - movedAt <= params.window() / 3
            && height - behindAt <= params.window();
  }
}
