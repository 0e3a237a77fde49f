package org.keelrow.protocol.party.contract;

import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.command.Urgency;
import org.keelrow.protocol.doc.Side;

/** Which of a contract's steps are {@link Urgency#PROTECTIVE} in fact, whatever their ids claim. */
final class Protection {
  private Protection() {}

  /**
   * A margin step or a freed month that is due, whoever asks for it; or the first end's move to
   * other hubs, whose cause the second end cannot see.
   */
  static boolean covers(ContractContext c, ContractState contract, Step step) {
    return ContractSteps.isPlainMove(contract, step)
        ? step.by() == Side.FIRST
        : MarginSteps.isAmongTheDue(c, contract, step) || DueOperations.isDue(c, contract, step);
  }
}
