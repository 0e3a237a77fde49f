package org.keelrow.node.api.books;

import org.keelrow.protocol.command.Booking;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.LedgerCharges;

/**
 * What an event's change is made of. With its interest, these add up to the change.
 *
 * @param principal stakes or loans, locked or returned
 * @param reserve put into a lease's interest reserve, or spent or returned from it
 * @param transfer moved between accounts; those between a party's own add up to nothing
 */
record RowParts(long principal, long gain, long reserve, long fees, long bonds, long transfer) {
  boolean isNothing() {
    return (principal | gain | reserve | fees | bonds | transfer) == 0;
  }

  static RowParts of(Event event) {
    Booking booking = event.booking();
    long gain = booking == null ? 0 : booking.gain();
    long amount = event.amount();
    long rest = event.change() - event.interest();
    return switch (event.kind()) {
      case LOCKED -> new RowParts(-amount, 0, rest + amount, 0, 0, 0);
      case INTEREST -> new RowParts(0, 0, rest, 0, 0, 0);
      case UNLOCKED -> new RowParts(amount - gain, gain, rest - amount, 0, 0, 0);
      case PROXY_PAID, POT_PAID -> {
        // The money itself reaches the ledger account in another row, as a transfer.
        long reserve = booking == null ? Math.max(0, -event.interest()) : booking.reserve();
        yield new RowParts(amount - gain, gain, reserve, 0, 0, rest - amount - reserve);
      }
      default -> {
        LedgerCharges charges = LedgerCharges.of(event);
        long transfer = rest + charges.fees() - charges.bonds();
        yield new RowParts(0, 0, 0, -charges.fees(), charges.bonds(), transfer);
      }
    };
  }
}
