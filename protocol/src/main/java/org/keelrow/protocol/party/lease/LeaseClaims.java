package org.keelrow.protocol.party.lease;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.party.Context;
import org.keelrow.protocol.party.channel.ChannelClaims;
import org.keelrow.protocol.party.channel.ChannelProxies;
import org.keelrow.protocol.party.channel.ChannelState;
import org.keelrow.protocol.party.channel.WriteOffs;

/**
 * A lease on the ledger: its statuses, answers, claims for a verdict, and closed channels' payouts.
 */
public final class LeaseClaims {
  private LeaseClaims() {}

  public static void onStatus(Context c, @Nullable LeaseState lease, Status.Lease status) {
    if (lease != null && status.equals(lease.status)) {
      return;
    }
    catchCheat(c, lease, status);
    c.potClaims.onStatus(c, lease, status);
    if (lease == null) {
      return;
    }
    Status.Pot pot = status.pot();
    if (pot != null && !pot.equals(lease.pot())) {
      notePot(lease, pot.hop());
      // An unjudged pot may go back while this party's own hand-off can still land.
      lease.handOffUntil = status.unjudged() == null ? 0 : lease.handOffUntil;
      lease.handOffNote = status.unjudged() == null ? lease.reason : lease.reason + Event.UNJUDGED;
    }
    if ((pot == null) != (lease.pot() == null)
        || (status.verdict() == null) != (lease.verdict() == null)) {
      lease.since = c.height;
    }
    Status.Window window = status.window();
    if (lease.isHub()
        && window != null
        && window.sender() == c.account
        && !window.equals(lease.window())) {
      c.tally.unpaid.paidFor(c, lease, window.opened());
    }
    lease.status = status;
    if (status.shown() instanceof LeaseVersion.Active shown && shown.rank() > lease.heldRank()) {
      LeaseRounds.holdTerm(c, lease, new SignedLease(shown, List.of()));
    }
    c.changed(lease);
    answer(c, lease);
  }

  static void notePot(LeaseState lease, int hop) {
    lease.sawHandOff = true;
    if (lease.reason.isEmpty()) {
      lease.reason = "handed off from hop " + hop;
    }
  }

  /** Rule 8. */
  static void answer(Context c, LeaseState lease) {
    Answer answer = lease.window() == null ? null : lease.answer();
    if (lease.status != null && answer != null && answer.beats(lease.status)) {
      c.outbox.answer(answer);
      lease.wakeBy(c.height + 2 - c.height % 2);
    }
  }

  /** Gets a verdict where only that can free a proxy, and then the payouts of closed channels. */
  static void advance(Context c, LeaseState lease, boolean repeat) {
    boolean inClosedChannel = false;
    for (int hop : lease.hops()) {
      ChannelState channel = c.channelOf(lease, hop);
      if (lease.proxy(hop) != null && channel.status.closed()) {
        inClosedChannel = true;
        collect(c, lease, channel, hop, repeat);
      }
    }
    if (lease.verdict() != null || lease.window() != null || lease.unjudged() != null) {
      return;
    }
    if (lease.closed != null && inClosedChannel) {
      claim(c, lease, lease.closed, lease.since, repeat);
    } else if (lease.heldRank() == 0 && (lease.signedNumber > 0 || inClosedChannel)) {
      // A torn open. Hubs go first, since they have many of them to a transaction.
      claim(
          c,
          lease,
          null,
          lease.terms.armBy() + (lease.isHub() ? 1 : c.margins.window() / 3),
          repeat);
    }
  }

  static Item.Proven prove(ChannelState channel, LeaseState lease, int hop) {
    LeaseState.Placed placed = requireNonNull(lease.placed(hop));
    return new Item.Proven(placed.proxy(), channel.slots.tree.proof(placed.slot()));
  }

  private static void claim(
      Context c, LeaseState lease, @Nullable SignedLease version, long from, boolean repeat) {
    if (c.height >= from && repeat) {
      c.submit(new Item.ClaimLease(lease.terms, version));
    }
    lease.wakeBy(c.height < from ? from : c.margins.retry(from, c.height));
  }

  private static void collect(
      Context c, LeaseState lease, ChannelState channel, int hop, boolean repeat) {
    Status.Lease status = lease.status;
    Verdict verdict = lease.verdict();
    if (status == null || verdict == null) {
      return;
    }
    LeaseState.Placed placed = requireNonNull(lease.placed(hop));
    Amounts pays = placed.proxy().pays(lease.terms, hop, verdict);
    if (channel.closedStale()) {
      WriteOffs.endProxy(c, lease, hop, verdict, status.hasPaid(hop));
    } else if (status.hasPaid(hop) || pays.of(lease.sideOn(hop)) == 0) {
      // A party that it pays nothing books that now, and sends the payout once for a neighbour
      // that may be unable to prove the proxy.
      if (!status.hasPaid(hop) && pays.total() > 0) {
        c.submit(new Item.PayProxy(channel.id(), prove(channel, lease, hop)));
      }
      ChannelProxies.paid(c, lease, hop, verdict, 0);
    }
    if (lease.proxy(hop) == null) {
      return;
    }
    // One payout serves both parties, so the one that gets more goes first.
    Side side = lease.sideOn(hop);
    long from = lease.since + (pays.of(side) >= pays.of(side.other()) ? 1 : c.margins.window());
    if (c.height >= from && repeat && !status.hasPaid(hop)) {
      c.submit(new Item.PayProxy(channel.id(), prove(channel, lease, hop)));
    }
    long waited = c.height - from;
    lease.wakeBy(waited < 0 ? from : c.height + c.margins.window() - waited % c.margins.window());
  }

  /** Rule 8: closes the channel of a neighbour that draws on it for a lease that is not in it. */
  private static void catchCheat(Context c, @Nullable LeaseState lease, Status.Lease status) {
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
    if (lease != null && (lease.proxy(pot.hop()) != null || lease.sawHandOff)) {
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
      for (ChannelState channel : List.copyOf(c.channels.inMemory())) {
        if (channel.peer() == neighbour && channel.isUsable() && isOverdrawn(c, channel)) {
          ChannelClaims.claim(c, channel, reason);
        }
      }
    } else {
      ChannelState channel = c.channels.get(drawnOn);
      if (channel != null) {
        ChannelClaims.claim(c, channel, reason);
      }
    }
  }

  /** Whether the channel holds less than its free balances and its proxies come to. */
  private static boolean isOverdrawn(Context c, ChannelState channel) {
    Status.Channel status = channel.status;
    // It reads every lease, so once for each status is enough.
    if (status.equals(channel.audited)) {
      return false;
    }
    channel.audited = status;
    List<Hash> leases = new ArrayList<>();
    channel.slots.forEach(leases::add);
    long needed = channel.applied.free(status.deposited(), status.withdrawn()).total();
    for (Hash address : leases) {
      LeaseState lease = requireNonNull(c.lease(address));
      int hop = lease.hopIn(channel.id());
      Status.Pot pot = lease.pot();
      needed += requireNonNull(lease.placed(hop)).proxy().locks(lease.terms).total();
      needed -= pot != null && pot.hop() == hop ? lease.terms.total() : 0;
    }
    return status.holds() < needed;
  }
}
