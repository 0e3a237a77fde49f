package org.keelrow.protocol.party.contract;

import java.util.HashMap;
import java.util.Map;
import org.keelrow.protocol.party.core.Counts;

/** Counts the records that other accounts have had a party keep, so that none takes all room. */
final class SenderQuota {
  private final Map<Integer, Integer> bySender = new HashMap<>();
  private int taken;

  void add(int sender, int sign) {
    taken += sign;
    Counts.add(bySender, sender, sign);
  }

  int taken() {
    return taken;
  }

  int takenBy(int sender) {
    return bySender.getOrDefault(sender, 0);
  }

  /** Each sender may have a quarter of the places that are left, and a few even if none are. */
  boolean hasRoomFor(int sender, int places, int few) {
    return takenBy(sender) < Math.max(few, (places - taken) / 4);
  }
}
