package org.keelrow.protocol.party.lease;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Verdict;

/** When a party may rely on a lease's version (rule 3), and remove its proxies (rule 4). */
final class Grounds {
  private Grounds() {}

  /** Rule 3: its newest complete version is saved, and no window or verdict is to be seen. */
  static boolean counts(LeaseState lease) {
    return lease.isSaved() && lease.window() == null && lease.verdict() == null;
  }

  /** Rule 6: whether a contract version may name this lease. */
  static boolean mayBack(LeaseState lease) {
    boolean shown = lease.status() != null && lease.status().shown() instanceof LeaseVersion.Active;
    return lease.isArmed() && (counts(lease) || shown) && !isSpent(lease);
  }

  /** Whether this lease will never back a contract. */
  static boolean isSpent(LeaseState lease) {
    Verdict verdict = lease.verdict();
    return lease.isAbandoned()
        || lease.hasSignedClose()
        || lease.isReleased()
        || lease.isCollected()
        || (verdict != null && !(verdict instanceof Verdict.HandedOff));
  }

  /** Rule 4: the verdict that nothing can overturn, or null while there is none. */
  static @Nullable Verdict toRemove(LeaseContext c, LeaseState lease) {
    if (lease.verdict() != null) {
      return lease.verdict();
    }
    if (lease.isAbandoned()) {
      return new Verdict.Voided();
    }
    if (lease.agreement().closed() != null) {
      // Signing a removal while its own hand-off could still land, or is unjudged, would cost this
      // party its bond.
      boolean safe = counts(lease) && !lease.ending.mayLandAfter(c.height()) && !lease.isDrawnOn();
      return safe ? ((LeaseVersion.Closed) lease.agreement().closed().version()).verdict() : null;
    }
    return byPendingHandOff(c, lease);
  }

  /**
   * Rule 4 for the stakes alone: the hop of a hand-off that nothing can overturn, or -1. A renewal
   * that this party has signed could still change the interest, but it ends no earlier.
   */
  static int toRepay(LeaseState lease) {
    if (lease.verdict() != null) {
      return lease.verdict() instanceof Verdict.HandedOff verdict ? verdict.from() : -1;
    }
    Status.Pot pot = lease.pot();
    return pot != null && isUpheld(lease, pot) && !lease.hasSignedClose() ? pot.hop() : -1;
  }

  /** Whether this party has signed nothing that outranks the term. */
  static boolean isHighestSigned(LeaseState lease, LeaseVersion.Active term) {
    return (term.mandated()
            ? term.rank() >= lease.round.signedRank()
            : term.rank() == lease.round.signedRank())
        && !lease.hasSignedClose();
  }

  /** How the lease has ended or is about to. For showing only; {@link #toRemove} is for acting. */
  static @Nullable Verdict likelyVerdict(LeaseState lease, Params params) {
    Status.Pot pot = lease.pot();
    LeaseVersion.Active active = lease.active();
    if (lease.verdict() != null) {
      return lease.verdict();
    } else if (lease.agreement().closed() != null) {
      return ((LeaseVersion.Closed) lease.agreement().closed().version()).verdict();
    } else if (pot != null
        && active != null
        && (lease.unjudged() == null || pot.height() <= active.deadline())) {
      return active.handedOff(
          pot.hop(),
          LeaseInterest.until(lease, pot.height()),
          lease.terms.total(),
          params.blockMs());
    }
    return lease.isAbandoned() ? new Verdict.Voided() : null;
  }

  private static @Nullable Verdict byPendingHandOff(LeaseContext c, LeaseState lease) {
    Status.Pot pot = lease.pot();
    LeaseVersion.Active term = lease.active();
    return pot != null
            && term != null
            && setsTheInterest(c, lease, term, pot)
            && isUpheld(lease, pot)
        ? term.handedOff(
            pot.hop(),
            LeaseInterest.until(lease, pot.height()),
            lease.terms.total(),
            c.params.blockMs())
        : null;
  }

  /** Whether no higher version that this party has signed would pay otherwise. */
  private static boolean setsTheInterest(
      LeaseContext c, LeaseState lease, LeaseVersion.Active term, Status.Pot pot) {
    return isHighestSigned(lease, term)
        || (term.mandated()
            && lease.isHub()
            && !lease.hasSignedClose()
            && LeaseInterest.isCertain(c, lease, term, LeaseInterest.until(lease, pot.height())));
  }

  /** Whether the held term covers the hand-off, and is sure to reach the ledger. */
  private static boolean isUpheld(LeaseState lease, Status.Pot pot) {
    Status.Lease status = lease.status();
    LeaseVersion.Active term = lease.active();
    if (status == null || term == null) {
      return false;
    }
    // In an open window, the interest would depend on an answer still getting there in time.
    boolean proven =
        status.shownRank() == term.rank() || (status.unjudged() != null && counts(lease));
    return proven && pot.height() <= term.deadline();
  }
}
