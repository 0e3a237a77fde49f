package org.keelrow.protocol.party.lease;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Posting;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.party.seam.ChannelFacts;
import org.keelrow.protocol.party.seam.LeaseToChannel;

/**
 * A lease on the ledger: its statuses, answers, claims for a verdict, and closed channels' payouts.
 */
final class LeaseClaims {
  private LeaseClaims() {}

  static void takeStatus(LeaseContext c, Hash address) {
    Status.Lease status = c.unseen.take(address);
    if (status != null) {
      LeaseState lease = c.leases.get(address);
      if (lease != null) {
        Repayments.takeStatus(c, lease, status);
      } else {
        onStatus(c, null, status);
      }
    }
  }

  static void onStatus(LeaseContext c, @Nullable LeaseState lease, Status.Lease status) {
    if (lease != null && status.equals(lease.status())) {
      return;
    }
    catchCheat(c, lease, status);
    c.potClaims.onStatus(c, lease, status);
    if (lease == null) {
      return;
    }
    Status.Pot pot = status.pot();
    boolean newPot = pot != null && !pot.equals(lease.pot());
    Status.Window window = status.window();
    if (lease.isHub()
        && window != null
        && window.sender() == c.account
        && !window.equals(lease.window())) {
      c.totals.unpaid.paidFor(c, lease, window.opened());
    }
    WriteOffs.beforeStatus(c, lease, status);
    lease.onLedger(status, c.height());
    if (newPot) {
      lease.inFlight.handOffNote =
          status.unjudged() == null ? lease.reason() : lease.reason() + Event.UNJUDGED;
    }
    if (status.shown() instanceof LeaseVersion.Active shown
        && shown.rank() > lease.heldRank()
        && !LeaseInterest.outlives(c, lease, shown)) {
      LeaseRounds.holdTerm(c, lease, new SignedLease(shown, List.of()));
    }

    answer(c, lease);
  }

  /** Rule 8. */
  static void answer(LeaseContext c, LeaseState lease) {
    if (lease.answerTo(lease.status()) instanceof Answer answer) {
      c.outbox.answer(answer);
      lease.wakeBy(c.height() + 2 - c.height() % 2);
    }
  }

  /** Gets a verdict where only that can free a proxy, and then the payouts of closed channels. */
  static void advance(LeaseContext c, LeaseState lease, boolean repeat) {
    boolean inClosedChannel = false;
    boolean cutOff = false;
    // On credit a hub locks its right proxy first, and the next party may have signed since.
    boolean lentOnward = lease.isHub() && lease.proxy(lease.position) != null;
    for (int hop : lease.hops()) {
      ChannelFacts channel = c.channelOf(lease, hop);
      cutOff |= (lease.proxy(hop) != null || lentOnward) && !channel.isUsable();
      if (lease.proxy(hop) != null && channel.status().closed()) {
        inClosedChannel = true;
        collect(c, lease, channel, hop, repeat);
      }
    }
    if (lease.verdict() != null || lease.window() != null || lease.unjudged() != null) {
      return;
    }
    if (lease.agreement().closed() != null
        && (inClosedChannel
            || Arrays.stream(lease.hops())
                .anyMatch(hop -> Arrears.isPressing(c, lease, hop, Grounds.toRemove(c, lease))))) {
      claim(c, lease, lease.agreement().closed(), lease.since(), repeat);
    } else if (lease.heldRank() == 0
        && (lease.round.hasSigned()
            || cutOff
            || Arrears.needAVerdict(c, lease, Grounds.toRemove(c, lease)))) {
      // A torn open, whose window can run beside its channel's. Hubs go first, since they have many
      // of them to a transaction.
      claim(
          c,
          lease,
          null,
          voidableAfter(c, lease) + (lease.isHub() ? 1 : c.margins.window() / 3),
          repeat);
    }
  }

  /** The lease's status may be later than the payout, which is of the block being booked. */
  static void book(LeaseContext c, LeaseState lease, Posting.Payout payout) {
    Verdict verdict = lease.verdict();
    if (verdict == null) {
      return;
    }
    boolean ended = false;
    for (int hop : lease.hops()) {
      ChannelFacts channel = c.channelOf(lease, hop);
      if (lease.proxy(hop) == null || !channel.status().closed()) {
        continue;
      }
      boolean paid = payout.hasPaid(hop);
      if (!channel.closedStale()) {
        if (paid) {
          collect(c, lease, channel, hop, false);
        }
      } else if (paid == requireNonNull(lease.status()).hasPaid(hop)
          && channel.heardAt() <= c.journal.height()) {
        WriteOffs.endProxy(c, lease, hop, verdict, paid);
        ended |= lease.proxy(hop) == null;
      }
    }
    boolean collects = verdict instanceof Verdict.HandedOff ? payout.pot() : ended;
    if (collects && !lease.isHub() && !lease.isCollected()) {
      Pots.advance(c, lease, verdict, false);
    }
  }

  static Item.Proven prove(ChannelFacts channel, LeaseState lease, int hop) {
    Placed placed = requireNonNull(lease.proxies.on(hop));
    return channel.prove(placed.slot(), placed.proxy());
  }

  /**
   * The height after which the ledger takes a claim that shows nothing. That is the arm-by, unless
   * a claim on one of this party's channels has ended the wait.
   */
  private static long voidableAfter(LeaseContext c, LeaseState lease) {
    long after = lease.terms.armBy();
    for (int hop : lease.hops()) {
      ChannelFacts channel = c.channelOf(lease, hop);
      if (channel.isUsable() || !c.directory.edition().hasTail()) {
        continue;
      }
      if (!channel.status().isUsable()) {
        after = Math.min(after, channel.claimedAt());
      } else if (c.height() < after) {
        lease.wakeBy(c.height() + 1);
      }
    }
    return after;
  }

  private static void claim(
      LeaseContext c, LeaseState lease, @Nullable SignedLease version, long from, boolean repeat) {
    if (c.height() >= from && repeat) {
      c.submit(new Item.ClaimLease(lease.terms, version));
    }
    lease.wakeBy(c.height() < from ? from : c.margins.retry(from, c.height()));
  }

  private static void collect(
      LeaseContext c, LeaseState lease, ChannelFacts channel, int hop, boolean repeat) {
    Status.Lease status = lease.status();
    Verdict verdict = lease.verdict();
    if (status == null || verdict == null) {
      return;
    }
    Placed placed = requireNonNull(lease.proxies.on(hop));
    Amounts pays = placed.proxy().pays(lease.terms, hop, verdict);
    if (channel.closedStale()) {
      WriteOffs.endProxy(c, lease, hop, verdict, status.hasPaid(hop));
    } else if (status.hasPaid(hop) || pays.of(lease.sideOn(hop)) == 0) {
      // A party that it pays nothing books that now, and sends the payout once for a neighbour
      // that may be unable to prove the proxy.
      if (!status.hasPaid(hop) && pays.total() > 0) {
        c.submit(new Item.PayProxy(channel.id(), prove(channel, lease, hop)));
      }
      ProxyMoney.paid(c, lease, hop, verdict, 0);
    }
    if (lease.proxy(hop) == null) {
      return;
    }
    // One payout serves both parties, so the one that gets more goes first. A hub does not wait for
    // a refund, since its neighbour's death is what tears most opens.
    Side side = lease.sideOn(hop);
    boolean first =
        pays.of(side) >= pays.of(side.other())
            || (lease.isHub() && verdict instanceof Verdict.Voided);
    long from = lease.since() + (first ? 1 : c.margins.window());
    if (c.height() >= from && repeat && !status.hasPaid(hop)) {
      c.submit(new Item.PayProxy(channel.id(), prove(channel, lease, hop)));
    }
    long waited = c.height() - from;
    lease.wakeBy(waited < 0 ? from : c.height() + c.margins.window() - waited % c.margins.window());
  }

  /** Rule 8: closes the channel of a neighbour that draws on it for a lease that is not in it. */
  private static void catchCheat(LeaseContext c, @Nullable LeaseState lease, Status.Lease status) {
    Status.Pot pot = status.pot();
    Status.Window window = status.window();
    int position = status.accounts().indexOf(c.account);
    Status.Unjudged unjudged = status.unjudged();
    int sender =
        unjudged != null ? unjudged.sender() : window != null ? window.sender() : c.account;
    if (pot == null
        || sender == c.account
        || (position != pot.hop() && position != pot.hop() + 1)) {
      return;
    }
    if (lease != null && (lease.proxy(pot.hop()) != null || lease.ending.hasSeenAPot())) {
      return;
    }
    String reason =
        "the neighbour handed off lease " + status.address() + ", which is not in the channel";
    Integer drawnOn =
        lease != null
            ? lease.terms.channels().get(pot.hop())
            : unjudged == null ? null : Integer.valueOf(unjudged.channel());
    if (drawnOn == null) {
      // The status does not name the channel, and there may be several with this neighbour.
      int neighbour = status.accounts().get(position == pot.hop() ? position + 1 : pot.hop());
      for (ChannelFacts channel : List.copyOf(c.port.channels())) {
        if (channel.peer() == neighbour && channel.isUsable() && isOverdrawn(c, channel)) {
          c.port.send(new LeaseToChannel.CheatCaught(channel.id(), reason));
        }
      }
    } else {
      ChannelFacts channel = c.port.channel(drawnOn);
      if (channel != null) {
        c.port.send(new LeaseToChannel.CheatCaught(channel.id(), reason));
      }
    }
  }

  /** Whether the channel holds less than its free balances and its proxies come to. */
  private static boolean isOverdrawn(LeaseContext c, ChannelFacts channel) {
    Status.Channel status = channel.status();
    // It reads every lease, so once for each status is enough.
    if (status.equals(c.audited.put(channel.id(), status))) {
      return false;
    }
    List<Hash> leases = new ArrayList<>();
    channel.forEachLease(leases::add);
    long needed = channel.totalFree();
    for (Hash address : leases) {
      takeStatus(c, address);
      LeaseState lease = requireNonNull(c.leases.get(address));
      int hop = lease.hopIn(channel.id());
      Status.Pot pot = lease.pot();
      needed += requireNonNull(lease.proxies.on(hop)).proxy().locks(lease.terms).total();
      needed -= pot != null && pot.hop() == hop ? lease.terms.total() : 0;
    }
    return status.holds() < needed;
  }
}
