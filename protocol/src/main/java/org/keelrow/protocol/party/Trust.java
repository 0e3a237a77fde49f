package org.keelrow.protocol.party;

import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.Fixings;

/** Which of the other end's asks the standing policy approves, with no person to see them. */
final class Trust {
  private Trust() {}

  /** The step must have passed {@link ContractAsks#tryOut}. */
  static boolean approves(Context c, ContractState contract, Step step) {
    Policy.Trading policy = c.policy().trading();
    return policy.trustAnyone()
        || (policy.trusted().contains(contract.peer())
            && isFair(c, contract, step, policy.markBandPpm()));
  }

  private static boolean isFair(Context c, ContractState contract, Step step, long bandPpm) {
    ContractRules rules = c.rulesOf(contract);
    Blob params = contract.terms.params();
    Blob state = contract.standing().state();
    Fixings fixings = c.directory.fixings();
    if (contract.standing().lease().isZero()) {
      // An open is fair if it would be fair to settle it at once for nothing.
      return rules.mayOpenUnseen(params, fixings, c.params.lease())
          && rules.isFairGain(params, rules.start(params), 0, fixings, bandPpm);
    }
    if (step.kind() == Step.Kind.SETTLE) {
      return rules.isFairGain(params, state, step.gain(), fixings, bandPpm);
    }
    return ContractSteps.isPlainMove(contract, step)
        || rules.isFair(params, state, step.operation(), fixings, bandPpm);
  }
}
