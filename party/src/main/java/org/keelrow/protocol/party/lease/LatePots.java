package org.keelrow.protocol.party.lease;

import static java.util.Objects.requireNonNull;

import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.party.seam.ContractFacts;
import org.keelrow.protocol.party.seam.LeaseToContract;

/**
 * The pot of a lease that had closed and paid this end, and was then handed off while nobody
 * answered. It holds whatever payout a stale channel took back, so the ends empty it at the split
 * of the close.
 *
 * <p>The close has booked the stake and the gain, and the contract may have ended or been deleted.
 * So the pot counts in no total, and what it pays is booked only as money that arrives.
 */
final class LatePots {
  private LatePots() {}

  static boolean isUnpaid(LeaseState lease) {
    Status.Lease status = lease.status();
    return lease.isCollected()
        && lease.isClosed()
        && status != null
        && status.verdict() instanceof Verdict.HandedOff
        && status.potPaid() == null;
  }

  /** Rule 6: this end has signed the close at that share. */
  static long leftShare(LeaseState lease) {
    return ((LeaseVersion.Closed) requireNonNull(lease.agreement().closed()).version()).leftShare();
  }

  static void advance(LeaseContext c, LeaseState lease, boolean repeat) {
    ContractFacts contract = c.port.contract(lease.terms.contract());
    if (lease.isFirst() || repeat) {
      Pots.offer(c, lease, leftShare(lease));
      if (contract == null || contract.isFrozen()) {
        c.submit(new Item.CollectPot(lease.address));
      }
    }
    if (contract != null && !contract.isDisputed() && isTimeToClaim(c, lease, contract)) {
      c.port.send(new LeaseToContract.ReleaseOverdue(lease.terms.contract(), lease.address));
    }
    lease.wakeBy(c.margins.retry(lease.since(), c.height()));
  }

  /** A contract that goes on elsewhere is frozen only by an end that may have lost by the pot. */
  private static boolean isTimeToClaim(LeaseContext c, LeaseState lease, ContractFacts contract) {
    if (!contract.isLive()) {
      return c.waitUntil(lease, lease.since() + c.margins.optionWait());
    }
    int hop = lease.hops()[0];
    return (c.channelOf(lease, hop).closedStale() || requireNonNull(lease.pot()).hop() == hop)
        && c.waitUntil(lease, lease.since() + c.margins.stakeWait());
  }
}
