package org.keelrow.rules;

import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.Refusal;

/** A running balance: each end pays the other out of what it has in the contract. */
public final class BalanceRules implements ContractRules {
  public static final String NAME = "balance.1";

  @Override
  public String name() {
    return NAME;
  }

  @Override
  public Blob start(Blob params) {
    BalanceTerms.of(params);
    return new BalanceState(0).toBlob();
  }

  @Override
  public Blob apply(Blob params, Blob state, Side by, Blob operation) {
    BalanceState now = BalanceState.of(state);
    long cents = BalancePayment.of(operation).cents();
    Refusal.INSUFFICIENT_FUNDS.unless(
        cents <= now.balances(BalanceTerms.of(params)).of(by),
        "the payment is more than the payer has in the contract");
    return new BalanceState(now.gain() + by.pick(-cents, cents)).toBlob();
  }

  @Override
  public Amounts stakes(Blob params, Blob state) {
    return BalanceTerms.of(params).stakes();
  }

  @Override
  public long value(Blob params, Blob state) {
    return BalanceState.of(state).gain();
  }

  @Override
  public boolean settlesWithNoPrice() {
    return true;
  }

  @Override
  public long maturity(Blob params) {
    return BalanceTerms.of(params).maturity();
  }

  @Override
  public long outcome(Blob params, Blob state, Fixings fixings) {
    return value(params, state);
  }

  @Override
  public Manner manner(Blob operation) {
    return Manner.PAYMENT;
  }

  @Override
  public boolean isAcceptable(
      Blob params, Blob state, Blob operation, Fixings fixings, long bandPpm) {
    return true;
  }
}
