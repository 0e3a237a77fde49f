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
 * @param gain what the first end gains by it, at the published prices
 */
public record AskEffect(Blob state, Amounts stakesBefore, Amounts stakes, long gain) {
  /** Throws as the rules do, if they refuse the step. */
  public static AskEffect of(
      ContractRules rules, Blob params, ContractVersion version, Step step, Fixings fixings) {
    if (version.lease().isZero()) {
      Blob first = rules.start(params);
      long value = rules.publishedValue(params, first, fixings);
      return new AskEffect(first, Amounts.NONE, rules.stakes(params, first), value);
    }
    Blob now = version.state();
    Amounts stakes = rules.stakes(params, now);
    long value = rules.publishedValue(params, now, fixings);
    if (step.kind() == Step.Kind.SETTLE) {
      return new AskEffect(now, stakes, Amounts.NONE, step.gain() - value);
    }
    Blob next = step.isPathOnly() ? now : rules.apply(params, now, step.by(), step.operation());
    long gain = rules.publishedValue(params, next, fixings) - value;
    return new AskEffect(next, stakes, rules.stakes(params, next), gain);
  }

  public long gainOf(Side side) {
    return side.pick(gain, -gain);
  }
}
