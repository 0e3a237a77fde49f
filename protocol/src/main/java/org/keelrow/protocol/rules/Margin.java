package org.keelrow.protocol.rules;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.doc.Amounts;

/**
 * How a margined contract stands at a height. Amounts are in cents, by the latest curve that counts
 * or, once it has matured, by the prices that it pays on.
 *
 * @param curve the height of that curve's seal, or 0 if none counts
 * @param value the first end's, beyond what has been paid
 * @param required what each end's stake plus its value must reach
 * @param target what a margin step brings that to
 * @param shortfalls by how much each end is below what is required, or 0
 * @param call the call that the state has not met, if any
 * @param maturity as {@link ContractRules#maturity(Blob, Blob, Fixings, long)} gives it
 * @param closedOut whether it has matured by a call
 */
public record Margin(
    long curve,
    long value,
    long required,
    long target,
    Amounts shortfalls,
    @Nullable Call call,
    long maturity,
    boolean closedOut) {

  /**
   * A margin call.
   *
   * @param at the height at which it counted
   * @param shortfalls at its curve; none if the state has only grown too old
   * @param meetBy the first seal from this height on makes the contract closing
   * @param closingAt the height of that seal, or 0 until it comes
   */
  public record Call(long at, Amounts shortfalls, long meetBy, long closingAt) {}

  public boolean isShort() {
    return shortfalls.total() > 0;
  }

  public boolean isClosing() {
    return call != null && call.closingAt > 0;
  }
}
