package org.keelrow.protocol.party.lease;

import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.party.seam.ChannelFacts;

/**
 * Rule 1 for a lease's first term. A saved record that has the draft and all of the party's proxies
 * stands for its signature on that draft. So the signatures come back along the path with no save
 * between them. The last end signs as soon as its proxy counts, and has no use for this.
 *
 * <p>Only memory tells that such a draft has not been signed, so the lease is pinned there. One
 * that is read from the store is taken as signed: the party signs no other first term, and takes
 * its money back only on the ledger's verdict.
 */
final class ImpliedSignatures {
  private ImpliedSignatures() {}

  /** Whether its record, as it is now, would stand for a signature that it does not hold. */
  static boolean isImplied(LeaseState lease) {
    if (!awaitsFirstTerm(lease)) {
      return false;
    }
    for (int hop : lease.hops()) {
      if (lease.proxies.on(hop) == null) {
        return false;
      }
    }
    return true;
  }

  /** Whether the lease's last write stands for this party's signature on the version. */
  static boolean covers(LeaseState lease, LeaseVersion version) {
    return isImplied(lease)
        && version.equals(lease.round.draft())
        && !lease.isDirty()
        && !lease.isDeferred();
  }

  /** Whether it will be so once its channels have applied the versions that they have saved. */
  static boolean isNear(LeaseContext c, LeaseState lease) {
    if (!awaitsFirstTerm(lease)) {
      return false;
    }
    for (int hop : lease.hops()) {
      ChannelFacts channel = c.channelOf(lease, hop);
      if (lease.proxy(hop) == null
          && !(channel.isReadyToCount() && channel.mayChange(lease.address))) {
        return false;
      }
    }
    return true;
  }

  /** Whether the party may have signed its draft, and a later hub has since shortened that. */
  static boolean rulesOut(LeaseState lease, LeaseVersion version) {
    LeaseVersion draft = lease.round.draft();
    return draft != null && lease.round.isPresumed(draft) && !draft.equals(version);
  }

  static void onLoad(LeaseState lease) {
    if (isImplied(lease) && lease.round.draft() instanceof LeaseVersion.Active draft) {
      lease.round.presumeSigned(draft);
      if (lease.isFirst() && draft.mandated()) {
        lease.mandates.presumeSigned(draft.deadline());
      }
    }
  }

  /** If an open has outlasted its block, the owner should see what has been signed. */
  static void atBlock(LeaseContext c, LeaseState lease) {
    if (lease.isDeferred() && !lease.isArmed()) {
      c.leases.write(lease);
    }
  }

  private static boolean awaitsFirstTerm(LeaseState lease) {
    return !lease.isArmed()
        && !lease.isLast()
        && lease.round.draft() instanceof LeaseVersion.Active draft
        && (!lease.round.hasSigned() || lease.round.isPresumed(draft));
  }
}
