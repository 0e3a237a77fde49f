package org.keelrow.protocol.party.lease;

import org.keelrow.protocol.command.Booking;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.party.seam.ContractFacts;

/** Notes a lease's events that move money, and at an end ties each to its trade. */
final class Bookings {
  private Bookings() {}

  /** For an event that no channel has a part in. */
  static void note(LeaseContext c, Event.Kind kind, LeaseState lease, long amount, String text) {
    money(c, kind, lease, Event.LEDGER, 0, 0, amount, text);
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
    Booking booking = lease.isHub() ? null : atAnEnd(c, kind, lease, amount);
    c.journal.money(kind, lease.address, channel, change, interest, amount, text, booking);
  }

  private static Booking atAnEnd(LeaseContext c, Event.Kind kind, LeaseState lease, long amount) {
    String reference = lease.reference();
    if (reference == null) {
      ContractFacts contract = c.port.contract(lease.terms.contract());
      reference = contract == null ? "" : contract.reference();
      lease.noteReference(reference);
    }
    // After a hand-off the stake comes back from the pot, and not from the proxy.
    boolean returnsStake =
        kind == Event.Kind.POT_PAID
            || ((kind == Event.Kind.UNLOCKED || kind == Event.Kind.PROXY_PAID)
                && !(Grounds.likelyVerdict(lease, c.params) instanceof Verdict.HandedOff));
    Placed placed = lease.isFirst() && kind == Event.Kind.PROXY_PAID ? lease.proxies.on(0) : null;
    return new Booking(
        lease.terms.contract(),
        reference,
        lease.otherEnd(),
        returnsStake ? amount - lease.terms.stakes().of(lease.endSide()) : 0,
        placed == null ? 0 : placed.proxy().reserve(),
        lease.isFirst() && kind == Event.Kind.LEASE_RENEWED ? lease.active() : null);
  }
}
