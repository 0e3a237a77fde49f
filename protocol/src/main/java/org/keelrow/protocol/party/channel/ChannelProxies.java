package org.keelrow.protocol.party.channel;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.message.Change;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.party.Context;
import org.keelrow.protocol.party.lease.LeaseState;
import org.keelrow.protocol.party.lease.Repayments;

/**
 * Carries a channel version that counts into its leases' records (rule 3). A lease therefore never
 * sees a proxy that is only signed, or complete but not yet safe to rely on.
 */
public final class ChannelProxies {
  private ChannelProxies() {}

  static void apply(Context c, ChannelState channel) {
    for (Change change : channel.unapplied) {
      LeaseState lease = requireNonNull(c.lease(change.lease()));
      int hop = lease.hopIn(channel.id());
      Repayments.noteHandOff(c, lease);
      record(c, channel, lease, change);
      if (change.pays() != null) {
        lease.place(hop, null);
        channel.slots.free(change.slot());
        count(channel, lease, -1);
        if (change.removal() != null) {
          lease.removals.add(change.removal());
        }
        Repayments.saveRemoval(c, lease, channel, change.slot());
      } else {
        LeaseState.Placed before = lease.placed(hop);
        if (before == null) {
          channel.slots.take(change.slot(), lease.address);
          count(channel, lease, 1);
        }
        long addedIn = before == null ? channel.versions.held().number() : before.addedIn();
        lease.place(hop, new LeaseState.Placed(change.slot(), change.proxy(), false, addedIn));
        c.changed(lease);
      }
    }
    channel.slots.tree.apply(ProxySlots.leaves(channel.unapplied));
    c.batches.count(channel.unapplied.size());
    channel.applied = channel.versions.held();
    channel.unapplied = List.of();
    for (Proposal<ChannelVersion, Change> own : channel.overtaken) {
      if (own.version().number() < channel.applied.number()) {
        channel.lastOvertaken = own.version().number();
      }
    }
    channel.overtaken = List.of();
    c.changed(channel);
  }

  /** Notes that the ledger has paid a closed channel's proxy, but for so much of its principal. */
  public static void paid(Context c, LeaseState lease, int hop, Verdict verdict, long missed) {
    Amounts pays = requireNonNull(lease.proxy(hop)).pays(lease.terms, hop, verdict);
    long principal = verdict.principalOn(lease.terms, hop).of(lease.sideOn(hop)) - missed;
    int channel = end(c, lease, hop, principal);
    String how = missed > 0 ? Event.UNPAID : describe(verdict);
    long interest = interestIn(pays, lease, hop, verdict);
    c.journal.money(Event.Kind.PROXY_PAID, lease.address, channel, 0, interest, principal, how);
  }

  /** Stops waiting for a proxy that the ledger will never pay. */
  static void writeOff(
      Context c, LeaseState lease, int hop, long principal, long interest, String why) {
    int channel = end(c, lease, hop, principal);
    c.journal.money(Event.Kind.PROXY_PAID, lease.address, channel, 0, interest, principal, why);
  }

  /** Returns its channel. The proxy keeps its leaf there, for the proofs of others. */
  private static int end(Context c, LeaseState lease, int hop, long principal) {
    ChannelState channel = c.channelOf(lease, hop);
    LeaseState.Placed was = requireNonNull(lease.placed(hop));
    lease.place(hop, new LeaseState.Placed(was.slot(), was.proxy(), true, was.addedIn()));
    lease.recovered = principal;
    count(channel, lease, -1);
    c.changed(channel);
    c.changed(lease);
    return channel.id();
  }

  private static void count(ChannelState channel, LeaseState lease, int sign) {
    channel.proxies += sign;
    channel.carried += sign * lease.terms.total();
  }

  private static void record(Context c, ChannelState channel, LeaseState lease, Change change) {
    int hop = lease.hopIn(channel.id());
    long freed = Movement.of(channel, lease, change).freed(channel.side);
    LeaseState.Placed before = lease.placed(hop);
    Side side = lease.sideOn(hop);
    if (change.pays() != null) {
      Verdict verdict = lease.likelyVerdict(c.params);
      Verdict by = verdict == null ? new Verdict.Voided() : verdict;
      c.journal.money(
          Event.Kind.UNLOCKED,
          lease.address,
          channel.id(),
          freed,
          interestIn(change.pays(), lease, hop, by),
          by.principalOn(lease.terms, hop).of(side),
          describe(by));
    } else if (before == null) {
      long stake = lease.terms.stakes().of(side);
      c.journal.money(Event.Kind.LOCKED, lease.address, channel.id(), freed, 0, stake, "");
    } else if (freed != 0 || change.proxy().paid() != before.proxy().paid()) {
      // Otherwise nothing of this party's has moved, and a neighbour could fill its disk for free.
      long moved = change.proxy().paid() - before.proxy().paid();
      c.journal.money(
          Event.Kind.INTEREST, lease.address, channel.id(), freed, side.pick(-moved, moved), 0, "");
    }
  }

  /** The interest that a proxy's end brings this party, or if negative costs it. */
  private static long interestIn(Amounts pays, LeaseState lease, int hop, Verdict verdict) {
    long interest = pays.second() - verdict.principalOn(lease.terms, hop).second();
    return lease.sideOn(hop).pick(-interest, interest);
  }

  private static String describe(Verdict verdict) {
    return switch (verdict) {
      case Verdict.Voided _ -> "void";
      case Verdict.Closed _ -> "closed";
      case Verdict.HandedOff _ -> "handed off";
    };
  }
}
