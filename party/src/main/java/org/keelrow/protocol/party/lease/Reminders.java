package org.keelrow.protocol.party.lease;

import org.keelrow.protocol.message.LeaseMessage;

/**
 * What a party to a live lease says once a window, outside any round. It follows from the saved
 * record alone, so it reaches a party that was away.
 */
final class Reminders {
  private Reminders() {}

  static void advance(LeaseContext c, LeaseState lease, boolean repeat) {
    if (!lease.isArmed() || !LeaseChecks.isOpenToSigning(c, lease)) {
      return;
    }
    if (lease.best() == null) {
      askForSignatures(c, lease, repeat);
    }
    if (lease.round.declinedBy().orElse(-1) >= Math.max(1, lease.position)) {
      repeatDecline(c, lease, repeat);
    }
  }

  /** The ledger's copy of a term has no mandates, and without them no hub stands in for an end. */
  private static void askForSignatures(LeaseContext c, LeaseState lease, boolean repeat) {
    for (int party : lease.terms.parties()) {
      if (party != c.account && (repeat || lease.isDirty())) {
        c.outbox.send(party, new LeaseMessage.Enquiry(lease.address, lease.heldRank() - 1));
      }
    }
    lease.wakeBy(c.margins.nextTurn(c.height(), lease.address));
  }

  /** A decline goes left, hop by hop, and from the first end to its contract. */
  private static void repeatDecline(LeaseContext c, LeaseState lease, boolean repeat) {
    if (repeat && lease.isFirst()) {
      LeaseRounds.tellContractOfDecline(c, lease, true);
    } else if (repeat) {
      LeaseRounds.sendDecline(c, lease, lease.nextRank(), lease.position - 1);
    }
    // Most of a drain's leases have moved within the first window.
    long from = lease.ending.exit().failedAt().orElse(0) + c.margins.window();
    lease.wakeBy(c.margins.nextTurn(Math.max(from, c.height()), lease.address));
  }
}
