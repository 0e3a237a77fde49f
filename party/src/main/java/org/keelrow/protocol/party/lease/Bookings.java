package org.keelrow.protocol.party.lease;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.command.Booking;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.party.seam.ContractFacts;

/** Notes a lease's events that move money, and at an end ties each to its trade. */
final class Bookings {
  private Bookings() {}

  /** For an event that no channel has a part in. */
  static void note(LeaseContext c, Event.Kind kind, LeaseState lease, long amount, String text) {
    money(c, kind, lease, Event.LEDGER, 0, 0, amount, text);
  }

  /**
   * Call it before a complete version is held. The renewals that it passes over may have earned the
   * hubs more than the held term, so the first end's books keep them.
   */
  static void noteUnfinished(LeaseContext c, LeaseState lease, LeaseVersion complete) {
    for (LeaseVersion.Active renewal : lease.round.unfinished()) {
      if (lease.isFirst() && renewal.rank() < complete.rank()) {
        Event.Kind kind = Event.Kind.RENEWAL_UNFINISHED;
        Booking booking = atAnEnd(c, kind, lease, 0, renewal);
        c.journal.note(kind, lease.address, renewal.number(), "", booking);
      }
    }
  }

  static void money(
      LeaseContext c,
      Event.Kind kind,
      LeaseState lease,
      int channel,
      long change,
      long interest,
      long amount,
      String text) {
    LeaseVersion.Active ended =
        lease.isFirst() && kind == Event.Kind.LEASE_RENEWED ? lease.active() : null;
    Booking booking = lease.isHub() ? null : atAnEnd(c, kind, lease, amount, ended);
    c.journal.money(kind, lease.address, channel, change, interest, amount, text, booking);
  }

  /** The lease keeps it from now on, since it may outlive its contract. */
  static String referenceOf(LeaseContext c, LeaseState lease) {
    String reference = lease.reference();
    if (reference == null) {
      ContractFacts contract = lease.isHub() ? null : c.port.contract(lease.terms.contract());
      reference = contract == null ? "" : contract.reference();
      lease.noteReference(reference);
    }
    return reference;
  }

  private static Booking atAnEnd(
      LeaseContext c,
      Event.Kind kind,
      LeaseState lease,
      long amount,
      LeaseVersion.@Nullable Active term) {
    // After a hand-off the stake comes back from the pot, and not from the proxy.
    boolean returnsStake =
        kind == Event.Kind.POT_PAID
            || ((kind == Event.Kind.UNLOCKED || kind == Event.Kind.PROXY_PAID)
                && !(Grounds.likelyVerdict(lease, c.params) instanceof Verdict.HandedOff));
    Placed placed = lease.isFirst() && kind == Event.Kind.PROXY_PAID ? lease.proxies.on(0) : null;
    long reserve = placed == null ? 0 : placed.proxy().reserve();
    return of(lease, referenceOf(c, lease), returnsStake, amount, reserve, term);
  }

  /** Only at an end. */
  static Booking of(
      Holding lease,
      String reference,
      boolean returnsStake,
      long amount,
      long reserve,
      LeaseVersion.@Nullable Active term) {
    return new Booking(
        lease.terms().contract(),
        reference,
        lease.otherEnd(),
        returnsStake ? amount - lease.terms().stakes().of(lease.endSide()) : 0,
        reserve,
        term);
  }

  static void handedOff(LeaseContext c, Hash lease, int hop, String text) {
    c.journal.note(Event.Kind.HANDED_OFF, lease, hop, text);
  }
}
