package org.keelrow.protocol.party.contract;

import java.time.Duration;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.AskEffect;
import org.keelrow.protocol.command.Deal;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.Fixings;

/**
 * Which of the other end's asks the standing policy approves, with no person to see them.
 *
 * <p>One limit covers them all, so that many small deals can take no more than one large one. A
 * stake that trust puts up counts until its contract ends, and what was lost of it counts for good.
 * So does the rest of each {@link StepCost}.
 */
final class Trust {
  private Trust() {}

  /**
   * Whether it approves the step, which then counts against the limit. The step must have passed
   * {@link ContractAsks#tryOut}.
   */
  static boolean approve(ContractContext c, ContractState contract, Step step) {
    Policy.TrustLimits limits = c.policy().trustLimits();
    boolean open = contract.standing().lease().isZero();
    if (!isTrusted(c, contract)
        || Portfolios.isOne(c, contract)
        || (open && !mayOpen(c, contract, limits))
        || !((limits.anyPrice() && !ContractRepeats.isMark(c, contract, step))
            || isFair(c, contract, step, markBand(c, contract)))) {
      return false;
    }
    Deal deal = Consents.deal(c, contract, step, null);
    AskEffect effect = deal.effect();
    if (!limits.anyPrice() && effect.raised(contract.side) > 0 && isOneSided(c, contract, effect)) {
      return false;
    }
    StepCost cost = StepCost.of(deal, c.params);
    // A top-up that is approved again and again, and never signed, counts its stake once.
    long uncounted = effect.stakes().of(contract.side) - contract.funding.trustStake();
    return charge(
        c, contract, Math.clamp(uncounted, 0, cost.staked()), cost.total() - cost.staked());
  }

  /**
   * Counts a stake and a cost against the limit, if trust covers them, and says whether it does.
   */
  static boolean charge(ContractContext c, ContractState contract, long staked, long lost) {
    if (!isTrusted(c, contract)
        || lost > Math.max(0, c.policy().trustLimits().limit() - used(c)) - staked) {
      return false;
    }
    contract.funding.stakeByTrust(staked);
    c.totals.trustStakes += staked;
    c.self.loseByTrust(lost);
    return true;
  }

  /** How far from the published price the other end's marks are taken. */
  static long markBand(ContractContext c, ContractState contract) {
    return c.policy().trustLimits().anyPrice() && isTrusted(c, contract)
        ? ContractRules.ANY_PRICE
        : c.policy().trading().markBandPpm();
  }

  /** The contract has paid out or failed. What came back of its stake is free again. */
  static void ended(ContractContext c, ContractState contract) {
    long loss =
        contract.phase() instanceof Phase.Failed
            ? 0
            : contract.funding.stakes().of(contract.side) - contract.funding.payout();
    c.self.loseByTrust(Math.clamp(loss, 0, contract.funding.trustStake()));
    c.totals.trustStakes -= contract.funding.trustStake();
    contract.funding.releaseTrust();
  }

  /** How much of the limit is at stake or has been lost. */
  static long used(ContractContext c) {
    return c.totals.trustStakes + c.self.trustLost();
  }

  /** At a fair price, more to lose than to win is still an option for the asker. */
  private static boolean isOneSided(ContractContext c, ContractState contract, AskEffect effect) {
    return effect.collateral().of(contract.side) > effect.collateral().of(contract.side.other())
        && !c.rulesOf(contract).publishers(contract.terms.params()).isEmpty();
  }

  private static boolean isTrusted(ContractContext c, ContractState contract) {
    Policy.Trading policy = c.policy().trading();
    return policy.trustAnyone() || policy.trusted().contains(contract.peer());
  }

  private static boolean mayOpen(
      ContractContext c, ContractState contract, Policy.TrustLimits limits) {
    ContractRules rules = c.rulesOf(contract);
    Blob params = contract.terms.params();
    long longest = Duration.ofDays(limits.days()).toMillis() / c.params.blockMs();
    return limits.publishers().containsAll(rules.publishers(params))
        && rules.latestMaturity(params) - c.height() <= longest;
  }

  private static boolean isFair(
      ContractContext c, ContractState contract, Step step, long bandPpm) {
    ContractRules rules = c.rulesOf(contract);
    Blob params = contract.terms.params();
    Blob state = contract.standing().state();
    Fixings fixings = c.directory.datedFixings(c.params.blockMs());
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
