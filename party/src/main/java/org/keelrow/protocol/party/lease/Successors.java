package org.keelrow.protocol.party.lease;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.Map;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.core.ReservedPlaces;

/**
 * A hub's reserved place for the next lease of each contract that it lends to. The hub cannot see
 * whether a margin step is due, but it knows which contracts pay it interest. So what the place may
 * cost it goes by the contract's armed lease. Not saved.
 */
final class Successors {
  /** A lease in the place may be so many times as large as the armed one. */
  private static final int MOST_GROWTH = 2;

  private final Long2LongMap lent = new Long2LongOpenHashMap(0);
  private final ReservedPlaces places = new ReservedPlaces();

  private final LongSet held = new LongOpenHashSet(0);

  /** The leases that hold a place, and the blocks for which each has put it to rest. */
  private final Map<Hash, Long> trying = new HashMap<>();

  /** Only for a hub's lease. */
  void add(Holding lease, Exposure counted, int sign) {
    if (counted.stage() == LeaseView.Stage.ACTIVE || counted.stage() == LeaseView.Stage.LEAVING) {
      long place = placeOf(lease);
      long more = sign * lease.terms().total();
      if (lent.mergeLong(place, more, Long::sum) == 0) {
        lent.remove(place);
      }
    }
  }

  /** Gives a new lease its contract's place, and says whether it could. */
  boolean admit(LeaseContext c, LeaseState lease) {
    long place = placeOf(lease);
    long fees = c.totals.unpaid.feesEarnedBy(lent.get(place));
    if (fees == 0 || held.contains(place) || lease.terms.total() > MOST_GROWTH * lent.get(place)) {
      return false;
    }
    // Each try that fails may cost the hub a fee.
    long blocks =
        Math.max((long) ReservedPlaces.WINDOWS_APART * c.margins.window(), c.params.lease() / fees);
    if (!places.take(place, c.height(), blocks, (int) Math.min(fees, ReservedPlaces.AT_ONCE))) {
      return false;
    }
    held.add(place);
    trying.put(lease.address, blocks);
    return true;
  }

  /** One that has armed costs only its record, unless records are what the hub lacks room for. */
  void decided(LeaseContext c, LeaseState lease) {
    if (trying.remove(lease.address) instanceof Long blocks) {
      long place = placeOf(lease);
      held.remove(place);
      if (lease.isArmed() && !c.overQuota.getAsBoolean()) {
        places.giveBack(place, blocks - Math.ceilDiv(blocks, UnpaidWork.PARTS_PER_FEE));
      }
    }
  }

  /**
   * Anyone can name a contract. But each hub knows who is on its left, so only a party of the way
   * here can name that too.
   */
  private static long placeOf(Holding lease) {
    Out out = new Out().put(lease.terms().contract());
    for (int at = 0; at < lease.position(); at++) {
      out.count(lease.partyAt(at));
    }
    return Hash.of(out).w0();
  }
}
