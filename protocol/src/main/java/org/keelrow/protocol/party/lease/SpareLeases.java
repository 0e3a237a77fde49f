package org.keelrow.protocol.party.lease;

import org.keelrow.protocol.doc.Release;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.party.Context;
import org.keelrow.protocol.party.seam.ContractFacts;
import org.keelrow.protocol.party.seam.LeaseToContract;

/**
 * An end's leases that hold its stake and back nothing: one that a move or a settlement has left,
 * or that was armed and never named. Each is closed, or else handed off and released, or else freed
 * by a claim.
 */
public final class SpareLeases {
  private SpareLeases() {}

  /** Whether the second end is waiting to be rid of it. A renewal must not start that wait anew. */
  static boolean isWaitedOut(Context c, LeaseState lease) {
    return lease.closingSince > 0
        && lease.isLast()
        && !lease.collected
        && !c.contractOf(lease).standsOn(lease.address);
  }

  static void onNamed(Context c, LeaseState lease) {
    if (lease.closingSince > 0) {
      lease.closingSince = 0;
      c.changed(lease);
    }
  }

  static void onNeverNamed(Context c, LeaseState lease) {
    if (lease.closingSince == 0) {
      // Not by the lease's own visit, which leaves the contract unread while a pot is unjudged.
      advance(c, lease, c.contractOf(lease));
    }
  }

  static void advance(Context c, LeaseState lease, ContractFacts contract) {
    if (lease.term == null || lease.closed != null || contract.isMovingTo(lease.address)) {
      return;
    }
    boolean backs = contract.standsOn(lease.address);
    if (backs && !contract.isSettled()) {
      return;
    }
    // Only the first end drafts a close, and the second must not depend on that.
    if (backs || c.height > lease.terms.armBy()) {
      startClosing(c, lease);
    }
    boolean matured = backs && lease.closingSince >= contract.earliestMaturity();
    if (lease.closingSince == 0) {
      return;
    }
    if (lease.pot() == null) {
      // One hand-off is enough, so the second end goes later.
      long since = lease.closingSince + (lease.isLast() ? c.margins.window() / 3 : 0);
      if (matured
          ? c.waitForATurn(lease, lease.address, since)
          : c.waitUntil(lease, since + c.margins.optionWait())) {
        LeaseExit.now(c, lease, "it backs no contract, and was not closed");
      }
    } else if (lease.verdict() instanceof Verdict.HandedOff && !contract.isDisputed()) {
      long due =
          Math.max(
              lease.closingSince + (backs ? c.margins.optionWait() : c.margins.stakeWait()),
              lease.since + c.margins.optionWait());
      long since = Math.max(lease.closingSince, lease.since);
      if (matured ? c.waitForATurn(lease, lease.address, since) : c.waitUntil(lease, due)) {
        c.send(new LeaseToContract.ReleaseOverdue(lease.terms.contract(), lease.address));
      }
    }
  }

  /** With the other end's release in hand, only a full ledger is in the way. */
  static void onRelease(Context c, LeaseState lease, Release release) {
    if (lease.closingSince > 0 && release.expiry() >= c.height + c.margins.window()) {
      lease.closingSince = c.height;
      c.leases.changed(lease);
    }
  }

  static void startClosing(Context c, LeaseState lease) {
    if (lease.closingSince == 0) {
      lease.closingSince = Math.max(1, c.height);
      c.changed(lease);
    }
  }
}
