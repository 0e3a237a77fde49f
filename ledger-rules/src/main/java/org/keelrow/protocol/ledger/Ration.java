package org.keelrow.protocol.ledger;

import java.util.HashMap;
import java.util.Map;

/** One block's bound on claims that risk no bond. They take it in the order of their turns. */
final class Ration {
  private final Map<Integer, Integer> taken = new HashMap<>();
  private final int share;
  private int left;
  private int reserved;
  private boolean heldBack;

  /**
   * @param rivals for how many senders, beside the first, it reserves equal shares
   */
  Ration(int claims, int rivals) {
    this.left = claims;
    this.reserved = rivals > 0 ? claims / FairLane.ONE_EQUAL_PART_IN : 0;
    this.share = Math.ceilDiv(reserved, Math.max(1, rivals));
  }

  boolean allows(int sender) {
    boolean allowed = left > reserved || (left > 0 && taken.getOrDefault(sender, 0) < share);
    heldBack |= !allowed;
    return allowed;
  }

  void take(int sender) {
    left--;
    taken.merge(sender, 1, Integer::sum);
  }

  /** Frees the shares that were not taken, and says whether any sender may want them. */
  boolean release() {
    reserved = 0;
    return heldBack && left > 0;
  }
}
