package org.keelrow.protocol.party;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.message.Change;

/**
 * Carries a channel version that counts into its leases' records (rule 3). A lease therefore never
 * sees a proxy that is only signed, or complete but not yet safe to rely on.
 */
final class ChannelProxies {
  private ChannelProxies() {}

  static void apply(Context c, ChannelState channel) {
    for (Change change : channel.unapplied) {
      LeaseState lease = requireNonNull(c.lease(change.lease()));
      int hop = lease.hopIn(channel.id());
      record(c, channel, lease, change);
      if (change.pays() != null) {
        lease.place(hop, null);
        channel.slots.free(change.slot());
        count(channel, lease, -1);
        if (change.removal() != null) {
          lease.removals.add(change.removal());
        }
      } else {
        if (lease.placed(hop) == null) {
          channel.slots.take(change.slot(), lease.address);
          count(channel, lease, 1);
        }
        lease.place(hop, new LeaseState.Placed(change.slot(), change.proxy(), false));
      }
      c.changed(lease);
    }
    channel.slots.tree.apply(ProxySlots.leaves(channel.unapplied));
    c.changesInBatch += channel.unapplied.size();
    channel.applied = channel.versions.held;
    channel.unapplied = List.of();
    channel.overtaken = List.of();
    c.changed(channel);
  }

  /**
   * Notes that the ledger has paid a closed channel's proxy. It keeps its leaf, for other proofs.
   */
  static void paid(
      Context c, LeaseState lease, int hop, LeaseState.Placed placed, Verdict verdict) {
    Amounts pays = placed.proxy().pays(lease.terms, hop, verdict);
    recordEnd(c, Event.Kind.PROXY_PAID, end(c, lease, hop, placed), lease, verdict, pays, 0);
  }

  /** Stops waiting for a proxy that the version which stood did not have. */
  static void writeOff(Context c, LeaseState lease, int hop, LeaseState.Placed placed) {
    int channel = end(c, lease, hop, placed).id();
    c.journal.money(Event.Kind.PROXY_PAID, lease.address, channel, 0, 0, 0, Event.STALE);
  }

  private static ChannelState end(Context c, LeaseState lease, int hop, LeaseState.Placed placed) {
    ChannelState channel = c.channelOf(lease, hop);
    lease.place(hop, new LeaseState.Placed(placed.slot(), placed.proxy(), true));
    count(channel, lease, -1);
    c.changed(channel);
    c.changed(lease);
    return channel;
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
      recordEnd(c, Event.Kind.UNLOCKED, channel, lease, by, change.pays(), freed);
    } else if (before == null) {
      long stake = lease.terms.stakes().of(side);
      c.journal.money(Event.Kind.LOCKED, lease.address, channel.id(), freed, 0, stake, "");
    } else {
      long moved = change.proxy().paid() - before.proxy().paid();
      c.journal.money(
          Event.Kind.INTEREST, lease.address, channel.id(), freed, side.pick(-moved, moved), 0, "");
    }
  }

  private static void recordEnd(
      Context c,
      Event.Kind kind,
      ChannelState channel,
      LeaseState lease,
      Verdict verdict,
      Amounts pays,
      long freed) {
    int hop = lease.hopIn(channel.id());
    Side side = lease.sideOn(hop);
    Amounts principal = verdict.principalOn(lease.terms, hop);
    long interest = pays.second() - principal.second();
    String how =
        switch (verdict) {
          case Verdict.Voided _ -> "void";
          case Verdict.Closed _ -> "closed";
          case Verdict.HandedOff _ -> "handed off";
        };
    c.journal.money(
        kind,
        lease.address,
        channel.id(),
        freed,
        side.pick(-interest, interest),
        principal.of(side),
        how);
  }
}
