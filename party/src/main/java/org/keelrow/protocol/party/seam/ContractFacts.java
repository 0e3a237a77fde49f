package org.keelrow.protocol.party.seam;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseTerms;

/** A read-only view of a contract. */
public interface ContractFacts {
  String reference();

  /** Whether the version that stood, or until a freeze the held one, names the lease. */
  boolean standsOn(Hash lease);

  /** Whether that version names a lease which was drafted before the one with these terms. */
  boolean standsOnOneBefore(LeaseTerms terms);

  /** Whether that version is settled. */
  boolean isSettled();

  /** Whether the held version names the lease. */
  boolean holds(Hash lease);

  /** Whether the first end is arming this lease for a move. */
  boolean isMovingTo(Hash lease);

  /** Whether a move or a proposal may be waiting for this lease to count. */
  boolean waitsFor(Hash lease);

  boolean isLive();

  /** Rule 7: whether this end has made or seen a claim. */
  boolean isDisputed();

  boolean isFrozen();

  /** Without its rules only the ledger can tell, and that refuses an early collection for free. */
  boolean mayBeMature();

  long earliestMaturity();

  /** Whether its earliest maturity, or a portfolio's close-out, had come by a height. */
  boolean wasDueBy(long height);

  /** When it last made progress other than by a mark. */
  long since();

  /** The most that a lease which now costs so much may be renewed at with no new consent. */
  long renewalLimitPpm(long paidPpm);

  /** Rule 6: the left end's share once it is done with the lease; null while it may need it. */
  @Nullable Long leftShare(Hash lease, LeaseTerms terms);

  /** Rule 6: the left end's shares at which this end releases the lease's pot. */
  List<Long> releaseShares(Hash lease, LeaseTerms terms);
}
