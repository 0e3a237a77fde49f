package org.keelrow.protocol.party;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Verdict;

/** When a party may rely on a lease's version (rule 3), and remove its proxies (rule 4). */
final class Grounds {
  private Grounds() {}

  /** Rule 3: its newest complete version is saved, and no window or verdict is to be seen. */
  static boolean counts(Context c, LeaseState lease) {
    return c.isSaved(lease) && lease.window() == null && lease.verdict() == null;
  }

  /** Rule 6: whether a contract version may name this lease. */
  static boolean mayBack(Context c, LeaseState lease) {
    boolean shown = lease.status != null && lease.status.shown() instanceof LeaseVersion.Active;
    return lease.term != null && (counts(c, lease) || shown) && !isSpent(lease);
  }

  /** Whether this lease will never back a contract. */
  static boolean isSpent(LeaseState lease) {
    Verdict verdict = lease.verdict();
    return lease.abandoned
        || lease.hasSignedClose()
        || lease.released
        || lease.collected
        || (verdict != null && !(verdict instanceof Verdict.HandedOff));
  }

  /** Rule 4: the verdict that nothing can overturn, or null while there is none. */
  static @Nullable Verdict toRemove(Context c, LeaseState lease) {
    if (lease.verdict() != null) {
      return lease.verdict();
    }
    if (lease.abandoned) {
      return new Verdict.Voided();
    }
    if (lease.closed != null) {
      // Signing a removal while its own hand-off could still land would cost this party its bond.
      boolean safe = counts(c, lease) && c.height >= lease.handOffUntil;
      return safe ? ((LeaseVersion.Closed) lease.closed.version()).verdict() : null;
    }
    return byPendingHandOff(c, lease);
  }

  private static @Nullable Verdict byPendingHandOff(Context c, LeaseState lease) {
    Status.Lease status = lease.status;
    Status.Pot pot = lease.pot();
    Status.Window window = lease.window();
    LeaseVersion.Active term = lease.active();
    if (status == null || pot == null || window == null || term == null) {
      return null;
    }
    boolean highestSigned = term.number() == lease.signedNumber && !lease.hasSignedClose();
    // While the ledger shows a lower version, the interest would depend on an answer getting there.
    boolean proven = status.shownRank() == term.number();
    return highestSigned && proven && pot.height() <= term.deadline()
        ? term.handedOff(pot.hop(), pot.height(), lease.terms.total(), c.params.blockMs())
        : null;
  }
}
