package org.keelrow.protocol.party.contract;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.party.seam.LeaseToContract;
import org.keelrow.protocol.rules.Refusal;

/**
 * A contract whose rules this program lacks. The party signs no version of it, and to the other end
 * it is as if the party were away. Its leases go on, and so does all that the ledger decides. The
 * next start advances it again.
 */
final class SetAside {
  private SetAside() {}

  static void advance(ContractContext c, ContractState contract, boolean repeat) {
    ContractClaims.advance(c, contract, repeat);
    ContractOutcomes.confirm(c, contract);
    if (contract.isDisputed()) {
      contract.schedule(c, c.agenda, contract.address, false);
    }
  }

  /** Only a freeze needs no rules. The refusal ends nothing, as an earlier try may be signed. */
  static void refuse(ContractContext c, @Nullable ContractState contract, Command command) {
    if (contract != null && c.lacksRules(contract) && !(command instanceof Command.Freeze)) {
      throw Refusal.NOT_READY.because(
          "this node lacks the jar with the rules " + contract.terms.rules());
    }
  }

  /** Whether it takes in the event. The others would have it look for a new path. */
  static boolean heeds(LeaseToContract event) {
    if (event instanceof LeaseToContract.Offered) {
      throw Refusal.NOT_READY.because("the contract's rules are missing");
    }
    return event instanceof LeaseToContract.Paid || event instanceof LeaseToContract.ReleaseOverdue;
  }
}
