package org.keelrow.protocol.party.contract;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.LeasePayment;
import org.keelrow.protocol.rules.Refusal;

/**
 * A move that pays: the lease that it leaves closes at a split which the new state names. A state
 * names only its last payment, so that must be made before the contract moves again.
 */
final class PayingMoves {
  static final String UNDER_WAY = "the lease that makes the last payment has not closed yet";

  private PayingMoves() {}

  /** The payment that one state has and the state before it had not. */
  static @Nullable LeasePayment between(ContractRules rules, Blob before, Blob after) {
    LeasePayment payment = rules.payment(after);
    return Objects.equals(payment, rules.payment(before)) ? null : payment;
  }

  /**
   * A payment is signed only in a move off the very lease that pays. An ask outlives a change of
   * path, so this is checked with each signature.
   */
  static void requirePayable(
      ContractContext c, ContractState contract, Step step, Hash backing, Blob before, Blob after) {
    ContractRules rules = c.rulesOf(contract);
    if (Objects.equals(rules.payment(before), rules.payment(after))) {
      return;
    }
    LeasePayment payment = rules.payment(after);
    Refusal.INVALID.unless(
        step.kind() == Step.Kind.MOVE && !step.lease().equals(backing),
        "a payment needs a move to another lease");
    AskBases.requireCurrent(payment != null && payment.lease().equals(backing));
    Refusal.WRONG_STATE.unless(
        contract.funding.has(backing) && !c.lease(backing).isSpent(), "its lease has ended");
  }

  /** Whether the state's payment could still be lost, if a later state did not name it. */
  static boolean isUnderWay(ContractContext c, ContractState contract, Blob state) {
    LeasePayment payment = state.size() == 0 ? null : c.rulesOf(contract).payment(state);
    return payment != null
        && contract.funding.has(payment.lease())
        && !c.lease(payment.lease()).isClosedForGood();
  }

  static boolean isUnderWay(ContractContext c, ContractState contract) {
    return isUnderWay(c, contract, contract.versions.held().state());
  }

  /** The first end's gain from a lease that a version does not stand on. */
  static long gainFrom(
      ContractContext c, ContractState contract, ContractVersion version, Hash lease) {
    return version.lease().isZero()
        ? 0
        : LeasePayment.gainFrom(lease, c.rulesOf(contract).payment(version.state()));
  }
}
