package org.keelrow.protocol.party;

import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.rules.ContractRules;

/** When a contract matures, which may wait for its publisher. */
final class Maturities {
  private Maturities() {}

  /** Its maturity if that has come, and otherwise the next height at which it could. */
  static long of(Context c, ContractState contract) {
    ContractRules rules = c.rulesOf(contract);
    Blob params = contract.terms.params();
    // Late values give no more time in which to open.
    return contract.standing().lease().isZero()
        ? rules.maturity(params)
        : rules.maturity(params, c.directory.fixings(), c.height);
  }

  /** Tells the owner, once, that the contract has passed its earliest maturity and waits. */
  static void tellOfDelay(Context c, ContractState contract, long maturity) {
    ContractView.Phase phase = contract.phase();
    if (contract.toldOfDelay
        || c.height >= maturity
        || contract.standing().settled()
        || phase == ContractView.Phase.ENDED
        || phase == ContractView.Phase.FAILED) {
      return;
    }
    ContractRules rules = c.rulesOf(contract);
    Blob params = contract.terms.params();
    if (c.height >= rules.maturity(params)) {
      contract.toldOfDelay = true;
      c.contracts.changed(contract);
      c.journal.note(
          Event.Kind.MATURITY_DELAYED,
          contract.address,
          rules.latestMaturity(params),
          rules.awaited(params, c.directory.fixings()));
    }
  }
}
