package org.keelrow.protocol.party.contract;

import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.core.Requests;
import org.keelrow.protocol.rules.ContractRules;

/** When a contract matures, which may wait for its publisher. */
final class Maturities {
  /** Of the step by which an end settles at maturity. */
  static final long STEP_ID = Requests.idOf("maturity", Hash.ZERO);

  private Maturities() {}

  static Step settlement(Side by, ContractSteps before) {
    return new Step(by, STEP_ID, Step.Kind.SETTLE, Blob.EMPTY, before.outcome(), Hash.ZERO);
  }

  /** Other steps may have changed the outcome since a settlement at maturity was queued. */
  static Step repriced(Step queued, ContractSteps before) {
    return Contracts.isAtMaturity(queued) ? settlement(queued.by(), before) : queued;
  }

  /** Its maturity if that has come, and otherwise the next height at which it could. */
  static long of(ContractContext c, ContractState contract) {
    ContractRules rules = c.rulesOf(contract);
    Blob params = contract.terms.params();
    // Late values give no more time in which to open.
    return contract.standing().lease().isZero()
        ? rules.maturity(params)
        : rules.maturity(params, c.directory.fixings(), c.height());
  }

  /** Tells the owner, once, that the contract has passed its earliest maturity and waits. */
  static void tellOfDelay(ContractContext c, ContractState contract, long maturity) {

    if (contract.waits.hasToldOfDelay()
        || c.height() >= maturity
        || contract.standing().settled()
        || contract.phase().isOver()) {
      return;
    }
    ContractRules rules = c.rulesOf(contract);
    Blob params = contract.terms.params();
    if (c.height() >= rules.maturity(params)) {
      contract.waits.toldOfDelay();
      c.journal.note(
          Event.Kind.MATURITY_DELAYED,
          contract.address,
          rules.latestMaturity(params),
          rules.awaited(params, c.directory.fixings()));
    }
  }
}
