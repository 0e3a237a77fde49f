package org.keelrow.protocol.command;

import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.Fixings;

/**
 * What a step would do to a contract, as a person is shown it and as trust weighs it.
 *
 * @param state the rules' state afterwards
 * @param stakesBefore the most that each end can lose now
 * @param stakes the same afterwards
 * @param collateralBefore the most that each end can lose now, beyond what is final
 * @param collateral the same afterwards
 * @param gain what the first end gains by it, at the published prices
 */
public record AskEffect(
    Blob state,
    Amounts stakesBefore,
    Amounts stakes,
    Amounts collateralBefore,
    Amounts collateral,
    long gain) {
  /** Throws as the rules do, if they refuse the step. */
  public static AskEffect of(
      ContractRules rules, Blob params, ContractVersion version, Step step, Fixings fixings) {
    if (version.lease().isZero()) {
      Blob first = rules.start(params);
      long value = rules.publishedValue(params, first, fixings);
      return new AskEffect(
          first,
          Amounts.NONE,
          rules.stakes(params, first),
          Amounts.NONE,
          rules.collateral(params, first),
          value);
    }
    Blob now = version.state();
    Amounts stakes = rules.stakes(params, now);
    Amounts collateral = rules.collateral(params, now);
    long value = rules.publishedValue(params, now, fixings);
    if (step.kind() == Step.Kind.SETTLE) {
      return new AskEffect(
          now, stakes, Amounts.NONE, collateral, Amounts.NONE, step.gain() - value);
    }
    Blob next = step.isPathOnly() ? now : rules.apply(params, now, step.by(), step.operation());
    long gain = rules.publishedValue(params, next, fixings) - value;
    return new AskEffect(
        next, stakes, rules.stakes(params, next), collateral, rules.collateral(params, next), gain);
  }

  /** How much more it lets an end lose, whether of its stake or of a gain that was final. */
  public long raised(Side side) {
    return Math.max(staked(side), collateral.of(side) - collateralBefore.of(side));
  }

  /** The part of that which the end must put up. */
  public long staked(Side side) {
    return Math.max(0, stakes.of(side) - stakesBefore.of(side));
  }

  /** How much of an end's collateral the other can no longer win. */
  public long freed(Side side) {
    return Math.max(0, collateralBefore.of(side) - collateral.of(side));
  }

  public long gainOf(Side side) {
    return side.pick(gain, -gain);
  }
}
