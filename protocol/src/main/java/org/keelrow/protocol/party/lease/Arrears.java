package org.keelrow.protocol.party.lease;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.doc.Verdict;

/**
 * When a neighbour has owed a proxy's payout for too long. An honest one may be waiting for a
 * verdict whose claim is queued behind the ledger's ration, and a closed channel would pay nothing
 * without that verdict either. So a party gets the verdict first, and only then claims the channel.
 */
final class Arrears {
  private Arrears() {}

  /**
   * Whether to claim the lease or its pot, because a payout is overdue.
   *
   * @param grounds what this party pays its proxies by, if anything
   */
  static boolean needAVerdict(LeaseContext c, LeaseState lease, @Nullable Verdict grounds) {
    if (grounds != null && mayAwaitTheRation(lease)) {
      for (int hop : lease.hops()) {
        if (isOverdue(c, lease, hop, grounds)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Whether to claim a hop's channel. */
  static boolean closeTheChannel(LeaseContext c, LeaseState lease, int hop, Verdict grounds) {
    return !mayAwaitTheRation(lease) && isOverdue(c, lease, hop, grounds);
  }

  /** Whether only a rationed claim can bring the verdict: on a torn open, or on a pot. */
  static boolean mayAwaitTheRation(LeaseState lease) {
    return lease.verdict() == null && (lease.heldRank() == 0 || lease.unjudged() != null);
  }

  private static boolean isOverdue(LeaseContext c, LeaseState lease, int hop, Verdict grounds) {
    Proxy proxy = lease.proxy(hop);
    return proxy != null
        && c.height() >= overdueFrom(c, lease, grounds)
        && proxy.pays(lease.terms, hop, grounds).of(lease.sideOn(hop)) > 0;
  }

  private static long overdueFrom(LeaseContext c, LeaseState lease, Verdict grounds) {
    Status.Pot pot = lease.pot();
    long owedSince =
        grounds instanceof Verdict.Voided
            ? lease.terms.armBy()
            : pot != null ? pot.height() : lease.since();
    if (lease.verdict() == null) {
      return c.outOfPatience(Math.max(lease.since(), owedSince));
    }
    // A verdict that comes after a whole wait does not start another.
    boolean waited = lease.since() >= owedSince + c.margins.patience();
    return waited
        ? c.outOfTime(lease.since(), c.margins.leastPatience())
        : c.outOfPatience(lease.since());
  }
}
