package org.keelrow.protocol.party.lease;

import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.doc.Interest;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.rules.Refusal;

/**
 * The bounds on all that a party locks in proxies. Its channels ask here before they sign any
 * change that locks money, whoever proposes it and for whatever draft. A lease also asks
 * beforehand, so that it can decline at once.
 */
final class LockGate {
  /** The most of a lease's total that a hub puts up for the interest of later hubs. */
  private static final double MOST_RESERVE = 0.055;

  private LockGate() {}

  /** Refuses unless this party may have that proxy on the hop. */
  static void require(LeaseContext c, LeaseState lease, int hop, Proxy proxy) {
    if (lease.proxy(hop) == null) {
      requireRoomFor(c, lease);
    }
    Refusal.NO_CAPACITY.unless(
        hop != lease.position || mayReserve(c, lease, proxy.reserve()),
        "later hubs would earn too much of the lease");
  }

  /** Whether this party may have so much locked for interest on its right. */
  static boolean mayReserve(LeaseContext c, LeaseState lease, long cents) {
    if (!lease.isHub()) {
      return true;
    }
    long total = lease.terms.total();
    Proxy right = lease.proxy(lease.position);
    // The two bounds are the same unless a network's terms are longer than 48 hours.
    long granted =
        right != null
            ? right.reserve()
            : Interest.cents(total, Interest.MAX_RATE_PPM, c.params.lease(), c.params.blockMs());
    return cents <= Math.max(granted, Math.ceil(MOST_RESERVE * total));
  }

  /**
   * Whether a neighbour's unarmed leases, in all and through this lease's next channel, come to at
   * most half of what a hub's budget and caps have left.
   */
  static boolean leavesHalf(LeaseContext c, LeaseState lease, long inAll, long onward) {
    long budget = c.policy().lending().budget() - c.totals.committed();
    return inAll <= Math.min(budget, leftUnderCap(c, lease, lease.position - 1)) / 2
        && onward <= leftUnderCap(c, lease, lease.position) / 2;
  }

  private static long leftUnderCap(LeaseContext c, LeaseState lease, int hop) {
    int neighbour = c.channelOf(lease, hop).peer();
    return c.policy().lending().capFor(neighbour) - c.totals.crossings.totalWith(neighbour);
  }

  private static void requireRoomFor(LeaseContext c, LeaseState lease) {
    boolean isCounted = lease.inFlight.counted.stage() != LeaseView.Stage.ENDED;
    FeeReserve reserve = c.totals.reserve;
    Refusal.INSUFFICIENT_FUNDS.unless(
        reserve.hasRoomFor(c, lease, isCounted ? -reserve.forLease(lease) : 0),
        "the ledger account could not pay for leaving another lease alone");
    if (!lease.isHub()) {
      return;
    }

    long more = isCounted ? 0 : lease.terms.total();
    Refusal.NO_CAPACITY.unless(
        c.totals.committed() + more <= c.policy().lending().budget(), "over the capital budget");
    for (int hop : lease.hops()) {
      Refusal.NO_CAPACITY.unless(more <= leftUnderCap(c, lease, hop), "over a neighbour's cap");
    }
  }
}
