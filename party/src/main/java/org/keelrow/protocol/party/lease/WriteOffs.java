package org.keelrow.protocol.party.lease;

import static java.util.Objects.requireNonNull;

import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.party.seam.ChannelFacts;
import org.keelrow.protocol.party.seam.LeaseToChannel;

/**
 * Squares the records with what a closed channel really paid, after a dispute that nobody answered.
 * The ledger tells only the number of the version that stood.
 */
final class WriteOffs {
  private WriteOffs() {}

  /** Ends a proxy of a channel that closed stale, once it is certain what that brings. */
  static void endProxy(
      LeaseContext c, LeaseState lease, int hop, Verdict verdict, boolean ledgerPaid) {
    ChannelFacts channel = c.channelOf(lease, hop);
    Placed placed = requireNonNull(lease.proxies.on(hop));
    Side side = lease.sideOn(hop);
    Amounts pays = placed.proxy().pays(lease.terms, hop, verdict);
    boolean over = channel.isSpent(c.journal.height(), c.margins.window());
    if (ledgerPaid) {
      if (over || channel.owed() == 0) {
        long missed = Math.min(channel.owed(), lease.principalDue(hop, verdict));

        ProxyMoney.paid(c, lease, hop, verdict, missed);
      }
    } else if (mayLack(channel, lease, hop)) {
      boolean inDoubt = mayHaveStood(channel, lease, hop);
      if (over || !inDoubt) {
        // The stake came back in the free balance, and the interest never moved.
        long moved = placed.proxy().paid();
        lease.inFlight.isRecoveryInDoubt = inDoubt;
        long stake = placed.proxy().isStub() ? 0 : lease.terms.stakes().of(side);
        ProxyMoney.writeOff(
            c, lease, hop, stake, side.pick(moved, -moved), inDoubt ? Event.IN_DOUBT : Event.STALE);
      }
    } else if (pays.total() == 0) {
      ProxyMoney.paid(c, lease, hop, verdict, 0);
    } else if (over) {
      ProxyMoney.writeOff(c, lease, hop, 0, 0, Event.UNPAID);
    }
  }

  /**
   * A neighbour can have a proxy paid after this party has written it off. The spent channel then
   * owes that again, and it must not be told as a second loss.
   */
  static void beforeStatus(LeaseContext c, LeaseState lease, Status.Lease status) {
    Status.Lease before = lease.status();
    Verdict verdict = status.verdict();
    for (int hop : lease.hops()) {
      Placed placed = lease.proxies.on(hop);
      if (verdict != null
          && placed != null
          && placed.paid()
          && status.hasPaid(hop)
          && (before == null || !before.hasPaid(hop))) {
        ChannelFacts channel = c.channelOf(lease, hop);
        long share = placed.proxy().pays(lease.terms, hop, verdict).of(lease.sideOn(hop));
        c.port.send(new LeaseToChannel.WrittenOff(channel.id(), Math.min(channel.owed(), share)));
      }
    }
  }

  /**
   * Whether the account may have had, or its channel owes, what a proxy that is not ended yet will
   * come to. It is then not counted as locked.
   */
  static boolean mayHaveComeBack(ChannelFacts channel, LeaseState lease, int hop) {
    return channel.closedStale() && (isPaid(lease, hop) || mayLack(channel, lease, hop));
  }

  /** Whether it may also be locked still. An empty channel holds nothing more. */
  static boolean isInDoubt(ChannelFacts channel, LeaseState lease, int hop) {
    return !isPaid(lease, hop) && !channel.isEmpty() && mayHaveStood(channel, lease, hop);
  }

  private static boolean isPaid(LeaseState lease, int hop) {
    return lease.status() instanceof Status.Lease status && status.hasPaid(hop);
  }

  /** Notes a version in which a neighbour could show the proxy, before any counted. */
  static void onOvertaken(LeaseContext c, LeaseState lease, int hop, long version) {
    if (lease.proxies.on(hop) == null) {
      Bookings.referenceOf(c, lease); // The record has that first.
      lease.proxies.offeredIn(hop, version);
    }
  }

  /** The left party may have added it in an earlier proposal, which was refused or crossed. */
  static boolean mayLack(ChannelFacts channel, LeaseState lease, int hop) {
    long stood = channel.status().shown();
    long addedIn = requireNonNull(lease.proxies.on(hop)).addedIn();
    return (addedIn == Placed.UNKNOWN || addedIn > stood)
        && !lease.proxies.wasOfferedIn(hop, stood);
  }

  /** Whether the version that stood could have the proxy with no earlier release noting that. */
  private static boolean mayHaveStood(ChannelFacts channel, LeaseState lease, int hop) {
    return channel.status().shown() > 0
        && (requireNonNull(lease.proxies.on(hop)).addedIn() == Placed.UNKNOWN
            || (lease.sideOn(hop) == Side.FIRST && channel.mayHaveClosedAtOwnProposal()));
  }
}
