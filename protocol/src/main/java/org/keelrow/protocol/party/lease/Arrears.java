package org.keelrow.protocol.party.lease;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.party.seam.ChannelFacts;
import org.keelrow.protocol.party.seam.LeaseToChannel;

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
    return !mayAwaitTheRation(lease)
        && (!isOwedOnlyInterest(lease, hop, grounds) || refusesOrHasGone(c, lease, hop, grounds))
        && isOverdue(c, lease, hop, grounds);
  }

  /** Whether a hand-off leaves a hub nothing in this proxy but interest, or its reserve of that. */
  static boolean isOwedOnlyInterest(LeaseState lease, int hop, @Nullable Verdict grounds) {
    return lease.isHub()
        && grounds instanceof Verdict.HandedOff
        && lease.principalDue(hop, grounds) == 0;
  }

  /**
   * Interest is safe in its proxy, and closing the channel would hand off every other lease in it.
   * So a neighbour that is merely away gets a whole lease length, in which those run out anyway.
   */
  private static boolean refusesOrHasGone(
      LeaseContext c, LeaseState lease, int hop, Verdict grounds) {
    ChannelFacts channel = c.channelOf(lease, hop);
    long stay = c.margins.leastPatience();
    if (c.height() >= overdueFrom(c, lease, grounds) - stay - 2L * c.margins.window()) {
      c.port.send(new LeaseToChannel.PingWanted(channel.id()));
    }
    return c.port.hasStayed(channel.peer(), stay)
        || c.height() >= endOfWait(c, lease, grounds, c.params.lease());
  }

  /** Whether only a rationed claim can bring the verdict: on a torn open, or on a pot. */
  static boolean mayAwaitTheRation(LeaseState lease) {
    return lease.verdict() == null && (lease.heldRank() == 0 || lease.unjudged() != null);
  }

  private static boolean isOverdue(LeaseContext c, LeaseState lease, int hop, Verdict grounds) {
    Proxy proxy = lease.proxy(hop);
    if (proxy == null || proxy.pays(lease.terms, hop, grounds).of(lease.sideOn(hop)) <= 0) {
      return false;
    }
    long from = overdueFrom(c, lease, grounds);
    if (c.height() < from) {
      lease.wakeBy(from);
    }
    return c.height() >= from;
  }

  private static long overdueFrom(LeaseContext c, LeaseState lease, Verdict grounds) {
    return lease.verdict() == null
        ? c.outOfPatience(Math.max(lease.since(), owedSince(lease, grounds)))
        : endOfWait(c, lease, grounds, c.margins.patience());
  }

  /**
   * A wait runs from when the verdict could first have come. One that comes later does not start it
   * again, but leaves the neighbour a few windows.
   */
  private static long endOfWait(LeaseContext c, LeaseState lease, Verdict grounds, long wait) {
    long from = Math.min(lease.since(), owedSince(lease, grounds) + c.margins.window() + 1);
    return Math.max(from + wait, c.outOfTime(lease.since(), c.margins.leastPatience()));
  }

  private static long owedSince(LeaseState lease, Verdict grounds) {
    Status.Pot pot = lease.pot();
    return grounds instanceof Verdict.Voided
        ? lease.terms.armBy()
        : pot != null ? pot.height() : lease.since();
  }
}
