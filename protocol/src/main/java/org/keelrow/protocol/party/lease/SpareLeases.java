package org.keelrow.protocol.party.lease;

import static java.util.Objects.requireNonNull;

import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Release;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.party.Context;
import org.keelrow.protocol.party.contract.ContractClaims;
import org.keelrow.protocol.party.contract.ContractState;
import org.keelrow.protocol.party.contract.Maturities;

/**
 * An end's leases that hold its stake and back nothing: one that a move or a settlement has left,
 * or that was armed and never named. Each is closed, or else handed off and released, or else freed
 * by a claim.
 */
public final class SpareLeases {
  private SpareLeases() {}

  /** How many of them have not been refunded, nor are about to be. */
  public static long count(Context c, ContractState contract) {
    return contract.leases.stream()
        .filter(address -> !address.equals(contract.standing().lease()))
        .map(address -> requireNonNull(c.lease(address)).likelyVerdict(c.params))
        .filter(verdict -> verdict == null || verdict instanceof Verdict.HandedOff)
        .count();
  }

  /** Whether the second end is waiting to be rid of it. A renewal must not start that wait anew. */
  static boolean isWaitedOut(Context c, LeaseState lease) {
    return lease.closingSince > 0
        && lease.isLast()
        && !lease.collected
        && !lease.address.equals(c.contractOf(lease).standing().lease());
  }

  /** A complete version has moved the contract from one lease to another. */
  public static void onMoved(Context c, ContractState contract, Hash from, LeaseState to) {
    if (to.closingSince > 0) {
      to.closingSince = 0;
      c.changed(to);
    }
    if (contract.leases.contains(from)) {
      startClosing(c, requireNonNull(c.lease(from)));
    }
  }

  /** The second end looks at a new lease again after its arm-by, if no version has named it. */
  public static void watch(Context c, ContractState contract) {
    for (Hash address : contract.leases) {
      if (contract.side == Side.SECOND && !address.equals(contract.versions.held.lease())) {
        LeaseState lease = requireNonNull(c.lease(address));
        if (c.height <= lease.terms.armBy()) {
          contract.wakeBy(lease.terms.armBy() + 1);
        } else if (lease.closingSince == 0) {
          // Not by the lease's own visit, which leaves the contract unread while a pot is unjudged.
          advance(c, lease, contract);
        }
      }
    }
  }

  static void advance(Context c, LeaseState lease, ContractState contract) {
    if (lease.term == null || lease.closed != null || lease.address.equals(contract.candidate)) {
      return;
    }
    boolean backs = lease.address.equals(contract.standing().lease());
    if (backs && !contract.standing().settled()) {
      return;
    }
    // Only the first end drafts a close, and the second must not depend on that.
    if (backs || c.height > lease.terms.armBy()) {
      startClosing(c, lease);
    }
    boolean matured =
        backs && lease.closingSince >= c.rulesOf(contract).maturity(contract.terms.params());
    if (lease.closingSince == 0) {
      return;
    }
    if (lease.pot() == null) {
      // One hand-off is enough, so the second end goes later.
      long since = lease.closingSince + (lease.isLast() ? c.margins.window() / 3 : 0);
      if (matured
          ? Maturities.isOverdue(c, lease, lease.address, since)
          : c.hasWaited(lease, since + c.margins.optionWait())) {
        LeaseExit.now(c, lease, "it backs no contract, and was not closed");
      }
    } else if (lease.verdict() instanceof Verdict.HandedOff && !contract.isDisputed()) {
      long due =
          Math.max(
              lease.closingSince + (backs ? c.margins.optionWait() : c.margins.stakeWait()),
              lease.since + c.margins.optionWait());
      long since = Math.max(lease.closingSince, lease.since);
      if (matured
          ? Maturities.isOverdue(c, lease, lease.address, since)
          : c.hasWaited(lease, due)) {
        ContractClaims.claim(c, contract, "the other end would not release lease " + lease.address);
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

  private static void startClosing(Context c, LeaseState lease) {
    if (lease.closingSince == 0) {
      lease.closingSince = Math.max(1, c.height);
      c.changed(lease);
    }
  }
}
