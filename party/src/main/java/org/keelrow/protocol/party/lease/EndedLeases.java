package org.keelrow.protocol.party.lease;

import java.util.Arrays;
import java.util.OptionalLong;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.core.Margins;
import org.keelrow.protocol.party.seam.ChannelFacts;

/** Rule 8: when a lease may leave the records that keepers defend, to be packed or forgotten. */
public final class EndedLeases {
  private EndedLeases() {}

  /**
   * The horizon of a stored lease that a first end keeps only as papers for its statement. Empty
   * for any other lease.
   */
  public static OptionalLong horizonOf(int account, Hash address, byte[] value, Params params) {
    LeaseState lease = LeaseRecord.decode(account, address, value, params);
    boolean ended =
        lease.isFirst()
            && isDecided(lease)
            && lease.isSaved()
            && Arrays.stream(lease.hops()).allMatch(hop -> lease.proxies.on(hop) == null)
            && Exposure.of(lease, params).equals(Exposure.NONE);
    return ended ? OptionalLong.of(horizon(lease, new Margins(params))) : OptionalLong.empty();
  }

  /** Hubs can give a term any deadline that an end's mandates allow. */
  static long horizon(LeaseState lease, Margins margins) {
    long latest = Math.max(lease.round.greatestDeadline(), lease.mandates.signedUntil());
    return margins.horizon(Math.max(lease.terms.armBy(), latest));
  }

  /** Whether nothing on the ledger waits for this party. */
  static boolean isDecided(LeaseState lease) {
    return lease.window() == null
        && !lease.isDrawnOn()
        && !LatePots.isUnpaid(lease)
        && (lease.isHub() || lease.isCollected());
  }

  static boolean mayLeave(LeaseContext c, LeaseState lease) {
    return c.height() > horizon(lease, c.margins)
        && isDecided(lease)
        && Arrays.stream(lease.hops()).noneMatch(hop -> isNeededOn(c, lease, hop));
  }

  private static boolean isNeededOn(LeaseContext c, LeaseState lease, int hop) {
    ChannelFacts channel = c.channelOf(lease, hop);
    return channel.mayChange(lease.address)
        // A lone withdrawal may yet be paid by a version that has its proxy.
        || channel.status().lone().window() != null
        // A paid proxy's leaf is needed for the proofs of the others in its closed channel.
        || (lease.proxies.on(hop) != null && channel.proxies() > 0);
  }
}
