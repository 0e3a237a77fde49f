package org.keelrow.protocol.party.lease;

import static java.util.Objects.requireNonNull;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.message.Change;
import org.keelrow.protocol.party.seam.ChannelFacts;
import org.keelrow.protocol.party.seam.ChannelToLease;
import org.keelrow.protocol.party.seam.LeaseToChannel;
import org.keelrow.protocol.party.seam.Movement;

/** The money that a lease's proxies lock and pay, and the events that tell the owner of it. */
final class ProxyMoney {

  private ProxyMoney() {}

  static Movement movement(Holding lease, ChannelFacts channel, Change change) {
    int hop = lease.hopIn(channel.id());
    Placed placed = lease.placedOn(hop);
    Amounts before = placed == null ? Amounts.NONE : placed.proxy().locks(lease.terms());
    Amounts pays = change.pays();
    Amounts after;
    long toLeft;
    if (pays == null) {
      after = change.proxy().locks(lease.terms());
      toLeft = (placed == null ? 0 : placed.proxy().paid()) - change.proxy().paid();
      Side repaid = change.proxy().repaid();
      if (repaid != null) {
        toLeft += repaid.pick(lease.terms().stakes().second(), -lease.terms().stakes().first());
      }
    } else {
      // A hand-off took the stakes out of the channel but out of neither side's deposits.
      after = pays.total() < before.total() ? lease.terms().stakes() : Amounts.NONE;
      toLeft = pays.first() - (before.first() - after.first());
    }
    Side left = channel.status().sideOf(lease.partyAt(hop));
    Amounts locked = after.minus(before);
    return new Movement(
        left.pick(toLeft, -toLeft), Amounts.seenBy(left, locked.first(), locked.second()));
  }

  /** This party's money in a proxy, by the lease's verdict if it has one. */
  static long lockedIn(Proxy proxy, Holding lease, int hop, @Nullable Verdict verdict) {
    return (verdict == null ? proxy.locks(lease.terms()) : proxy.pays(lease.terms(), hop, verdict))
        .of(lease.sideOn(hop));
  }

  static void onCounts(LeaseContext c, LeaseState lease, ChannelToLease.ProxyCounts counts) {
    Change change = counts.change();
    int hop = lease.hopIn(counts.channel().id());
    Repayments.noteHandOff(c, lease);
    book(c, lease, counts.channel(), change);
    if (change.locks()) {
      Arrears.beforeLock(c, lease, hop);
    }
    if (change.pays() == null) {
      lease.proxies.place(hop, change, counts.version());
    } else if (!Repayments.removeUnwritten(c, lease, hop, counts)) {
      lease.proxies.remove(hop, change.removal());
    }
  }

  /** Notes that the ledger has paid a closed channel's proxy, but for so much of its principal. */
  static void paid(LeaseContext c, LeaseState lease, int hop, Verdict verdict, long missed) {
    Proxy proxy = requireNonNull(lease.proxy(hop));
    Side side = lease.sideOn(hop);
    Amounts principal = proxy.principal(lease.terms, hop, verdict);
    long interest = interestIn(proxy.pays(lease.terms, hop, verdict), principal, side);
    String how = missed > 0 ? Event.UNPAID : describe(verdict);
    end(c, lease, hop, principal.of(side) - missed, interest, missed, how);
  }

  /** Stops waiting for a proxy that the ledger will never pay. */
  static void writeOff(
      LeaseContext c, LeaseState lease, int hop, long principal, long interest, String why) {
    end(c, lease, hop, principal, interest, 0, why);
  }

  private static void end(
      LeaseContext c,
      LeaseState lease,
      int hop,
      long principal,
      long interest,
      long missed,
      String how) {
    int channel = lease.terms.channels().get(hop);
    lease.proxies.paid(hop);
    lease.inFlight.recovered = OptionalLong.of(principal);
    c.port.send(new LeaseToChannel.WrittenOff(channel, missed));
    Bookings.money(c, Event.Kind.PROXY_PAID, lease, channel, 0, interest, principal, how);
    c.port.send(new LeaseToChannel.ProxyEnded(channel));
  }

  static void bookRemoval(
      LeaseContext c,
      Holding lease,
      ChannelFacts channel,
      Change change,
      Verdict by,
      String reference) {
    int hop = lease.hopIn(channel.id());
    Side side = lease.sideOn(hop);
    Amounts stakes = change.proxy().principal(lease.terms(), hop, by);
    boolean stub = change.proxy().isStub();
    long principal = stakes.of(side);
    c.journal.money(
        stub ? Event.Kind.INTEREST : Event.Kind.UNLOCKED,
        change.lease(),
        channel.id(),
        movement(lease, channel, change).freed(channel.side()),
        interestIn(requireNonNull(change.pays()), stakes, side),
        principal,
        stub ? "" : describe(by),
        lease.isHub()
            ? null
            : Bookings.of(
                lease, reference, !stub && !(by instanceof Verdict.HandedOff), principal, 0, null));
  }

  private static void book(LeaseContext c, LeaseState lease, ChannelFacts channel, Change change) {
    if (change.pays() != null) {
      Verdict verdict = Grounds.likelyVerdict(lease, c.params);
      Verdict by = verdict == null ? new Verdict.Voided() : verdict;
      bookRemoval(c, lease, channel, change, by, Bookings.referenceOf(c, lease));
      return;
    }
    int hop = lease.hopIn(channel.id());
    long freed = movement(lease, channel, change).freed(channel.side());
    Placed before = lease.proxies.on(hop);
    Side side = lease.sideOn(hop);
    if (change.proxy().isStub()) {
      long principal = change.proxy().repaid() == side ? lease.terms.total() : 0;
      Bookings.money(c, Event.Kind.UNLOCKED, lease, channel.id(), freed, 0, principal, Event.STUB);
    } else if (before == null) {
      long stake = lease.terms.stakes().of(side);
      Bookings.money(c, Event.Kind.LOCKED, lease, channel.id(), freed, 0, stake, "");
    } else if (freed != 0 || change.proxy().paid() != before.proxy().paid()) {
      // Otherwise nothing of this party's has moved, and a neighbour could fill its disk for free.
      long moved = change.proxy().paid() - before.proxy().paid();
      Bookings.money(
          c, Event.Kind.INTEREST, lease, channel.id(), freed, side.pick(-moved, moved), 0, "");
    }
  }

  /** The interest that a proxy's end brings this party, or if negative costs it. */
  private static long interestIn(Amounts pays, Amounts principal, Side side) {
    long interest = pays.second() - principal.second();
    return side.pick(-interest, interest);
  }

  private static String describe(Verdict verdict) {
    return switch (verdict) {
      case Verdict.Voided _ -> "void";
      case Verdict.Closed _ -> "closed";
      case Verdict.HandedOff _ -> "handed off";
    };
  }
}
