package org.keelrow.protocol.party.seam;

import java.util.List;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;

/** What a contract tells its leases. */
public sealed interface ContractToLease {
  /**
   * The first end wants a new lease through these hubs. The lease machine answers with {@link
   * LeaseToContract.Begun}, or refuses.
   */
  record LeaseWanted(
      Hash contract, int peer, List<Integer> hubs, Amounts stakes, Route route, long nonce)
      implements ContractToLease {}

  /** An event for a lease that has not paid this end yet. */
  sealed interface ForLease extends ContractToLease {
    Hash lease();
  }

  /** A complete version names the lease. */
  record Named(Hash lease) implements ForLease {}

  /** A complete version names another lease in its place. */
  record Replaced(Hash lease) implements ForLease {}

  /** Its arm-by has passed, and no version names it. */
  record NeverNamed(Hash lease) implements ForLease {}

  /** The contract is done with it or is frozen, and that counts. */
  record PayoutDue(Hash lease) implements ForLease {}

  /** The contract is claimed on the ledger, so only a pot can pay it. */
  record ContractClaimed(Hash lease) implements ForLease {}

  /** The owner has accepted another price for the path. */
  record RateAccepted(Hash lease) implements ForLease {}

  /** One of its hubs has stopped answering, so it is given up unless it has armed. */
  record HubSilent(Hash lease, int hub) implements ForLease {}
}
