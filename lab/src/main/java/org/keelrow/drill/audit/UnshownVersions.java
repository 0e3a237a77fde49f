package org.keelrow.drill.audit;

import static java.util.Objects.requireNonNull;

import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseVersion;

/**
 * A first end signs each version of a lease last. If it goes down before that signature leaves,
 * nobody can show the version, and the one before rightly stands. The end comes back holding a
 * complete version that has never counted.
 *
 * <p>The audit cannot ask keepers what they could read. But an end sends a version to its hub
 * before it shows it to them, so a hub that was there to get it would have answered.
 */
record UnshownVersions(
    LedgerRecord ledger, RequestRecord.Outages outages, Misconduct misconduct, int window) {
  /** No hub signs a close that is older. */
  private static final long WINDOWS_FOR_A_ROUND = 3;

  /**
   * Whether that is why the lease's verdict is below what its first end holds.
   *
   * @param named whether any version of the contract is known to have named the lease
   */
  boolean explain(LeasePapers lease, boolean named) {
    Long decided = ledger.decidedAt(lease.address());
    LeaseVersion.Active term = lease.term();
    if (decided == null
        || term == null
        || misconduct.disputed(lease.address())
        || !lostOnlyItsLastVersion(lease, term, named)) {
      return false;
    }
    long armBy = lease.terms().armBy();
    long drafted = lease.closed() != null ? lease.closed().asOf() : term.from();
    boolean isFirstTerm = lease.closed() == null && term.number() == 1;
    long signedBy = isFirstTerm ? armBy : drafted + WINDOWS_FOR_A_ROUND * window;
    long claimed = requireNonNull(ledger.claimedAt(lease.address()));
    // An end that is back for the last third of the window must answer.
    long downUntil = Math.max(Math.max(armBy, claimed), decided - window / 3);
    long downFrom = downUntil + 1;
    while (wasDown(lease.firstEnd(), downFrom - 1)) {
      downFrom--;
    }
    return downFrom <= Math.min(signedBy, claimed) && !hubMayHaveMissedIt(lease, drafted, downFrom);
  }

  /** Whether the verdict lacks a term with this deadline, which a hub had at this height. */
  boolean lostThoughItCounted(Hash lease, long deadline, long height) {
    return ledger.decidedAt(lease) != null
        && height < requireNonNull(ledger.claimedAt(lease))
        && switch (requireNonNull(ledger.lease(lease)).shown()) {
          case null -> true;
          case LeaseVersion.Active stood -> stood.deadline() < deadline;
          default -> false;
        };
  }

  /**
   * The same for a term that the first end had at this height, if it then ran long enough to show
   * that to its keepers. Its view of the ledger may have been a third of a window old.
   */
  boolean lostThoughItWasShown(Hash lease, int end, long deadline, long height) {
    long seenBy = height + window / 3 + 1;
    return lostThoughItCounted(lease, deadline, seenBy)
        && ledger.timeOf(height) instanceof Long from
        && ledger.timeOf(seenBy) instanceof Long until
        && !outages.between(end, from, until + RequestRecord.TIME_TO_SHOW.toNanos());
  }

  /** A contract names only a lease whose first term has counted. */
  private boolean lostOnlyItsLastVersion(
      LeasePapers lease, LeaseVersion.Active term, boolean named) {
    Status.Lease status = requireNonNull(ledger.lease(lease.address()));
    if (!(status.shown() instanceof LeaseVersion.Active stood)) {
      return status.shown() == null && lease.closed() == null && term.number() == 1 && !named;
    }
    return lease.closed() != null
        ? stood.rank() >= term.rank()
        : stood.rank() < term.rank() && stood.number() == term.number() - 1;
  }

  /**
   * Whether the hub's silence proves nothing, since it is a cheat or was down, while the end had
   * time to show its keepers, who must then answer.
   */
  private boolean hubMayHaveMissedIt(LeasePapers lease, long drafted, long endDownFrom) {
    Long from = ledger.timeOf(drafted);
    long until = requireNonNull(ledger.timeOf(endDownFrom)) - RequestRecord.TIME_TO_SHOW.toNanos();
    int hub = lease.terms().parties().get(1);
    return from != null
        && until - from > 0
        && (misconduct.isCheat(hub) || outages.between(hub, from, until));
  }

  private boolean wasDown(int party, long height) {
    Long nanos = ledger.timeOf(height);
    return nanos != null && outages.between(party, nanos, nanos);
  }
}
