package org.keelrow.protocol.command;

import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.Gains;
import org.keelrow.protocol.rules.MarginRules;

/**
 * What a step would do to a contract, as a person is shown it and as trust weighs it.
 *
 * @param state the rules' state afterwards
 * @param stakesBefore the most that each end can lose now
 * @param stakes the same afterwards
 * @param collateralBefore the most that each end can lose now, beyond what is final
 * @param collateral the same afterwards
 * @param gains what the first end gains by it
 */
public record AskEffect(
    Blob state,
    Amounts stakesBefore,
    Amounts stakes,
    Amounts collateralBefore,
    Amounts collateral,
    Gains gains) {
  /**
   * At every price that may still stand, which is how limits count it. Throws as the rules do, if
   * they refuse the step.
   */
  public static AskEffect of(
      ContractRules rules, Blob params, ContractVersion version, Step step, Fixings fixings) {
    return of(
        rules,
        params,
        version,
        step,
        (now, next) -> rules.possibleGains(params, now, next, fixings));
  }

  /** The same at the latest published prices alone, so that it agrees with a desk's book. */
  public static AskEffect asPublished(
      ContractRules rules, Blob params, ContractVersion version, Step step, Fixings fixings) {
    return of(
        rules,
        params,
        version,
        step,
        (now, next) -> Gains.asPublished(rules, params, now, next, fixings));
  }

  private static AskEffect of(
      ContractRules rules,
      Blob params,
      ContractVersion version,
      Step step,
      BiFunction<Blob, @Nullable Blob, Gains> change) {
    if (version.lease().isZero()) {
      Blob first = rules.start(params);
      return new AskEffect(
          first,
          Amounts.NONE,
          rules.stakes(params, first),
          Amounts.NONE,
          rules.collateral(params, first),
          change.apply(first, null).negated());
    }
    Blob now = version.state();
    boolean settles = step.kind() == Step.Kind.SETTLE;
    Blob next =
        settles || step.isPathOnly() ? now : rules.apply(params, now, step.by(), step.operation());
    long paid =
        rules instanceof MarginRules margined ? margined.paid(next) - margined.paid(now) : 0;
    return new AskEffect(
        next,
        rules.stakes(params, now),
        settles ? Amounts.NONE : rules.stakes(params, next),
        rules.collateral(params, now),
        settles ? Amounts.NONE : rules.collateral(params, next),
        change.apply(now, settles ? null : next).plus(Gains.exactly(settles ? step.gain() : paid)));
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

  /** What an end gains by it, at the prices that are worst for it. */
  public long gainOf(Side side) {
    return gains.worstFor(side);
  }
}
