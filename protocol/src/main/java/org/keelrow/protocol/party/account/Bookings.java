package org.keelrow.protocol.party.account;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Booking;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.LedgerCharges;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.party.Context;
import org.keelrow.protocol.party.lease.LeaseState;
import org.keelrow.protocol.party.seam.ContractFacts;

/**
 * Ties an end's events to their trades, and notes what changes a ledger account. It reads records
 * as they are, without taking in their new statuses.
 */
public final class Bookings {
  private Bookings() {}

  /** The subject is in memory, so a hub reads nothing for this. */
  public static @Nullable Booking of(Context c, Event.Kind kind, Hash subject, long amount) {
    return switch (kind) {
      case LEDGER_BALANCE, LOCKED, INTEREST, UNLOCKED, PROXY_PAID, POT_PAID, LEASE_RENEWED -> {
        LeaseState lease = subject.isZero() ? null : c.leases.get(subject);
        yield lease == null || lease.isHub() ? null : ofLease(c, kind, lease, amount);
      }

      default -> null;
    };
  }

  /** Each pot that paid in this block gets an event of its own, before one for all the rest. */
  public static void onBalance(Context c, Status.Balance balance, List<Status> block) {
    Status.Balance before = c.self.balance;
    if (balance.equals(before)) {
      return;
    }
    LedgerCharges charges = LedgerCharges.between(before, balance);
    long free = before.free();
    for (Status status : block) {
      if (status instanceof Status.Lease lease) {
        long share = newlyPaid(c, lease);
        // After a restart a status may repeat a payout that the saved balance already holds.
        if (share > 0 && free + share - charges.fees() + charges.bonds() <= balance.free()) {
          free += share;
          noteBalance(c, lease.address(), share, free, Event.FROM_POT);
        }
      }
    }
    if (free == before.free() || free != balance.free() || !charges.equals(LedgerCharges.NONE)) {
      noteBalance(c, Hash.ZERO, balance.free() - free, balance.free(), charges.text());
    }
    c.self.balance = balance;
    c.self.dirty = true;
  }

  private static void noteBalance(Context c, Hash lease, long change, long free, String text) {
    c.journal.money(Event.Kind.LEDGER_BALANCE, lease, Event.LEDGER, change, 0, free, text);
  }

  private static long newlyPaid(Context c, Status.Lease status) {
    Amounts paid = status.potPaid();
    List<Integer> path = status.accounts();
    if (paid == null || (path.getFirst() != c.account && path.getLast() != c.account)) {
      return 0;
    }
    LeaseState lease = c.leases.get(status.address());
    boolean known =
        lease == null
            || lease.isHub()
            || lease.collected
            || (lease.status != null && lease.status.potPaid() != null);
    return known ? 0 : paid.of(path.getFirst() == c.account ? Side.FIRST : Side.SECOND);
  }

  private static Booking ofLease(Context c, Event.Kind kind, LeaseState lease, long amount) {
    if (lease.reference == null) {
      ContractFacts contract = c.contracts.facts(lease.terms.contract());
      lease.reference = contract == null ? "" : contract.reference();
    }
    boolean first = lease.position == 0;
    // After a hand-off the stake comes back from the pot, and not from the proxy.
    boolean returnsStake =
        kind == Event.Kind.POT_PAID
            || ((kind == Event.Kind.UNLOCKED || kind == Event.Kind.PROXY_PAID)
                && !(lease.likelyVerdict(c.params) instanceof Verdict.HandedOff));
    LeaseState.Placed placed = first && kind == Event.Kind.PROXY_PAID ? lease.placed(0) : null;
    return new Booking(
        lease.terms.contract(),
        lease.reference,
        first ? lease.terms.parties().getLast() : lease.partyAt(0),
        returnsStake ? amount - lease.terms.stakes().of(first ? Side.FIRST : Side.SECOND) : 0,
        placed == null ? 0 : placed.proxy().reserve(),
        first && kind == Event.Kind.LEASE_RENEWED ? lease.active() : null);
  }
}
