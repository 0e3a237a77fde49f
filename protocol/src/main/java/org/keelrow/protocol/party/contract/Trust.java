package org.keelrow.protocol.party.contract;

import java.time.Duration;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.AskEffect;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.doc.Interest;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.Fixings;

/**
 * Which of the other end's asks the standing policy approves, with no person to see them.
 *
 * <p>One limit covers them all, so that many small deals can take no more than one large one. A
 * stake that trust puts up counts until its contract ends, and what was lost of it counts for good.
 * So does what an unwind or a settlement gives up against the published price, the interest that a
 * top-up adds, and a final gain that a top-up puts at risk again.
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
        || (open && !mayOpen(c, contract, limits))
        || !((limits.anyPrice() && !ContractRepeats.isMark(c, contract, step))
            || isFair(c, contract, step, markBand(c, contract)))) {
      return false;
    }
    AskEffect effect =
        AskEffect.of(
            c.rulesOf(contract),
            contract.terms.params(),
            contract.standing(),
            step,
            c.directory.datedFixings(c.params.blockMs()));
    long stake = effect.stakes().of(contract.side);
    long added = effect.staked(contract.side);
    long raised = effect.raised(contract.side);
    // A top-up that is approved again and again, and never signed, counts once.
    long staked = Math.max(0, Math.min(added, stake - contract.funding.trustStake()));
    // Whatever an open's price gives up comes out of its stake.
    long conceded = open ? 0 : Math.max(0, -effect.gainOf(contract.side));
    if (!limits.anyPrice() && raised > 0 && isOneSided(c, contract, effect)) {
      return false;
    }
    conceded += raised - added + addedInterest(c, contract, effect);
    if (staked + conceded > Math.max(0, limits.limit() - used(c))) {
      return false;
    }
    contract.funding.stakeByTrust(staked);
    c.totals.trustStakes += staked;
    c.self.loseByTrust(conceded);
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

  /** The first end pays the hubs for whatever either end adds, until maturity. */
  private static long addedInterest(ContractContext c, ContractState contract, AskEffect effect) {
    long added = effect.stakes().total() - effect.stakesBefore().total();
    if (contract.side != Side.FIRST || added <= 0) {
      return 0;
    }
    long life = Math.max(0, c.rulesOf(contract).maturity(contract.terms.params()) - c.height());
    return Interest.cents(added, HubPrices.limit(c, contract), life, c.params.blockMs());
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
