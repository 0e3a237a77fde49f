package org.keelrow.protocol.party.contract;

import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.party.seam.LeaseFacts;

/**
 * Rule 6 for an open. The first end signs its proposal in the write that completes the lease, and
 * holds it back until that lease counts. Keepers cannot read a proposal, so until then nobody has
 * it.
 */
final class HeldProposals {
  private HeldProposals() {}

  /** Whether this end may sign a version that names the lease. */
  static boolean mayName(ContractState contract, LeaseFacts lease) {
    return lease.mayBack()
        || (contract.heldRank() == 0
            && contract.versions.pending().isEmpty()
            && lease.mayBackOnceSaved());
  }

  /** Whether it may be sent, or be completed by an acceptance that the other end has guessed. */
  static boolean mayLeave(ContractContext c, ContractVersion version) {
    return version.base() > 0
        || version.lease().isZero()
        || (c.port.lease(version.lease()) instanceof LeaseFacts lease && lease.mayBack());
  }

  /**
   * Sends a held proposal, or drops it if its lease was voided before the save. After a restart
   * nothing says that it has not left, so it is repeated or claimed like any other.
   */
  static void advance(ContractContext c, ContractState contract) {
    long signedIn = contract.inFlight.heldProposalIn;
    if (signedIn == 0 || contract.heldRank() > 0 || !contract.versions.isAwaiting()) {
      contract.inFlight.heldProposalIn = 0;
      return;
    }
    Proposal<ContractVersion, Step> proposal = contract.versions.pending().getLast();
    LeaseFacts lease = c.port.lease(proposal.version().lease());
    if (lease == null || lease.isSpent()) {
      contract.inFlight.heldProposalIn = 0;
      proposal.changes().forEach(step -> contract.inFlight.queue.remove(StepId.of(step)));
      contract.versions.refuse(proposal.version()); // Its number stays used.
      contract.versions.dropPending();
      ContractOutcomes.dropGivenUp(c, contract, proposal.changes());
    } else if (lease.mayBack() && contract.maySign()) {
      contract.inFlight.heldProposalIn = 0;
      c.outbox.send(
          contract.peer(), StepDates.propose(c, contract, proposal), c.batches.isSaved(signedIn));
    }
  }
}
