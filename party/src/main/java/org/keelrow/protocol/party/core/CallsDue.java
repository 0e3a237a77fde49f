package org.keelrow.protocol.party.core;

import java.util.HashMap;
import java.util.Map;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.rules.Margin;

/**
 * A party's open margin calls. One counts while both ends have agreed to its step, which then waits
 * only for room. Nothing is saved, since the contracts' next visits tell it again.
 */
public final class CallsDue {
  /** Most calls are met in this part of their time, and the pace is not known sooner. */
  private static final int UNJUDGED_PART = 8;

  /**
   * @param waiting how many are past the first part of their time
   * @param neededABlock the pace at which each of those is met in half of its time
   * @param added how many of those were never counted before
   * @param met how many were met since the last look
   */
  public record Standing(int waiting, double neededABlock, int added, int met) {
    public static final Standing NONE = new Standing(0, 0, 0, 0);

    public Standing plus(Standing other) {
      return other.equals(NONE)
          ? this
          : new Standing(
              waiting + other.waiting,
              neededABlock + other.neededABlock,
              added + other.added,
              met + other.met);
    }
  }

  private static final class Due {
    final Margin.Call call;
    boolean isAgreed;
    boolean wasCounted;

    Due(Margin.Call call) {
      this.call = call;
    }

    long after(int part) {
      return call.at() + (call.meetBy() - call.at()) / part;
    }
  }

  private final Map<Hash, Due> byContract = new HashMap<>(0);
  private int met;

  public void onOpen(Hash contract, Margin.Call call, boolean isAgreed) {
    byContract.compute(
                contract,
                (_, due) -> due != null && due.call.at() == call.at() ? due : new Due(call))
            .isAgreed =
        isAgreed;
  }

  public void onOver(Hash contract, boolean isMet) {
    met += byContract.remove(contract) != null && isMet ? 1 : 0;
  }

  /** The height by which a contract's call must be met, or the greatest number. */
  public long meetBy(Hash contract) {
    return byContract.get(contract) instanceof Due due ? due.call.meetBy() : Long.MAX_VALUE;
  }

  /** Once a block. */
  public Standing look(long height) {
    if (byContract.isEmpty() && met == 0) {
      return Standing.NONE;
    }
    int waiting = 0;
    int added = 0;
    double needed = 0;
    for (Due due : byContract.values()) {
      if (due.isAgreed && height >= due.after(UNJUDGED_PART)) {
        waiting++;
        needed += 1.0 / Math.max(1, due.after(2) - height);
        added += due.wasCounted ? 0 : 1;
        due.wasCounted = true;
      }
    }
    Standing standing = new Standing(waiting, needed, added, met);
    met = 0;
    return standing;
  }
}
