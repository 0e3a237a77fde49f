package org.keelrow.protocol.party.contract;

import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.party.Context;
import org.keelrow.protocol.rules.ContractRules;

/**
 * Ends the option that the other end has on a version which only this end has signed. A signature
 * cannot be taken back, so if no higher version comes, only a claim can decide it.
 */
final class Unanswered {
  private Unanswered() {}

  /**
   * Claims the contract once a step that is worth something has been undecided for too long. The
   * wait runs from the first signature, or the other end could renew it by overtaking each one.
   */
  static void advance(Context c, ContractState contract) {
    boolean exposed =
        !contract.isDisputed()
            && contract.versions.anyPending(step -> isAnOption(c, contract, step));
    if (exposed != (contract.signedAt > 0)) {
      contract.signedAt = exposed ? Math.max(1, c.height) : 0;
      c.contracts.changed(contract);
    }
    if (exposed && c.hasWaited(contract, contract.signedAt + c.margins.optionWait())) {
      String what = contract.isOpened() ? "what this end had signed" : "the open";
      ContractClaims.claim(c, contract, "the other end never answered " + what);
    }
  }

  /**
   * Whether to sign nothing yet, because a payment is due to an end that may be away. Every other
   * option is signed on that end's grant. Unsigned, a payment can wait without a claim.
   */
  static boolean holdsBack(Context c, ContractState contract) {
    if (c.height - Math.max(contract.since, contract.heardAt) <= c.margins.window() / 3
        || !contract.versions.pending.isEmpty()
        || contract.queue.values().stream().noneMatch(step -> isPayment(c, contract, step))
        || ContractSteps.isMature(c, contract)) {
      contract.pingAt = 0;
      return false;
    }
    if (c.height >= contract.pingAt) {
      contract.pingAt = c.margins.resend(contract.since, c.height);
      c.outbox.send(contract.peer(), new ContractMessage.Ping(contract.address, true));
    }
    return true;
  }

  static void onPing(Context c, ContractState contract, ContractMessage.Ping ping) {
    if (ping.wantsReply()) {
      c.outbox.send(contract.peer(), new ContractMessage.Ping(contract.address, false));
    }
    if (!contract.queue.isEmpty()) {
      c.stirredContracts.add(contract.address);
    }
  }

  /** A mark, a change of path and the outcome at maturity change nobody's payout. */
  static boolean isAnOption(Context c, ContractState contract, Step step) {
    return !ContractRepeats.isMark(c, contract, step)
        && !ContractSteps.isPlainMove(contract, step)
        && !Contracts.isAtMaturity(step);
  }

  private static boolean isPayment(Context c, ContractState contract, Step step) {
    return step.kind() == Step.Kind.APPLY
        && c.rulesOf(contract).manner(step.operation()) == ContractRules.Manner.PAYMENT;
  }
}
