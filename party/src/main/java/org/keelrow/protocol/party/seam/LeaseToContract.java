package org.keelrow.protocol.party.seam;

import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseTerms;

/** What an end's lease tells its contract. */
public sealed interface LeaseToContract {
  Hash contract();

  /** The second end is offered a lease. The contract refuses it unless it has agreed to that. */
  record Offered(Hash contract, LeaseTerms terms) implements LeaseToContract {}

  /** This end has started to keep the lease. */
  record Begun(Hash contract, Hash lease) implements LeaseToContract {}

  /** A lease for which the contract {@link ContractFacts#waitsFor waits} may have moved on. */
  record Progressed(Hash contract) implements LeaseToContract {}

  /** A hub will not renew the lease. */
  record RenewalDeclined(Hash contract, Hash lease, int hub, boolean again)
      implements LeaseToContract {}

  /** The backing lease is due to be renewed, at a price that the owner has accepted. */
  record RenewalAffordable(Hash contract) implements LeaseToContract {}

  /** The backing lease is due to be renewed, but its hubs ask more than the owner has accepted. */
  record RenewalTooDear(Hash contract, Hash lease, long askedPpm) implements LeaseToContract {}

  /** The lease's money is in a pot. */
  record HandedOff(Hash contract, Hash lease) implements LeaseToContract {}

  /** The other end has left the lease's pot unreleased for too long. */
  record ReleaseOverdue(Hash contract, Hash lease) implements LeaseToContract {}

  /**
   * The lease has paid this end, and so has ended for the contract.
   *
   * @param arrived less than the share only if a stale version of the channel stood
   * @param inDoubt whether that version may also have brought nothing
   */
  record Paid(
      Hash contract, Hash lease, LeaseTerms terms, long share, long arrived, boolean inDoubt)
      implements LeaseToContract {}
}
