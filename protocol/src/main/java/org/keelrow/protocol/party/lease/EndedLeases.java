package org.keelrow.protocol.party.lease;

import java.util.Arrays;
import java.util.OptionalLong;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.crypto.Hash;

/** Finds the stored leases that a first end keeps only as papers for its statement. */
public final class EndedLeases {
  private EndedLeases() {}

  /** The last height at which it could be handed off. Empty for any other lease. */
  public static OptionalLong endOf(int account, Hash address, byte[] value, Params params) {
    LeaseState lease = LeaseRecord.decode(account, address, value, params);
    boolean ended =
        lease.isFirst()
            && lease.isCollected()
            && lease.isSaved()
            && lease.window() == null
            && !lease.isDrawnOn()
            && !LatePots.isUnpaid(lease)
            && Arrays.stream(lease.hops()).allMatch(hop -> lease.proxies.on(hop) == null)
            && Exposure.of(lease, params).equals(Exposure.NONE);
    return ended
        ? OptionalLong.of(Math.max(lease.terms.armBy(), lease.round.greatestDeadline()))
        : OptionalLong.empty();
  }
}
