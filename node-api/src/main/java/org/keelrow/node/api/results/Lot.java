package org.keelrow.node.api.results;

import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.Leg;
import org.keelrow.rules.ForwardState;
import org.keelrow.rules.MonthValue;
import org.keelrow.rules.PublishedPrice;
import org.keelrow.rules.StripState;

/**
 * One month of one contract, as the desk holds it.
 *
 * @param lots those that are not unwound, which are negative for a sale
 * @param own the desk's collateral behind them
 * @param realised the desk's gain on those that are unwound
 */
record Lot(
    Months.Month month, long price, long lots, long own, long theirs, long realised, long mark) {
  static Lot of(StripState.Holding held, Side desk, Months months) {
    boolean buys = held.terms().buyer() == desk;
    return new Lot(
        months.of(held.terms()),
        held.terms().price(),
        buys ? held.lots() : -held.lots(),
        buys ? held.buyerCollateral() : held.sellerCollateral(),
        buys ? held.sellerCollateral() : held.buyerCollateral(),
        buys ? held.realised() : -held.realised(),
        held.mark());
  }

  long priceAt(MonthValue value) {
    return value.priceOf(month.terms(), price, mark);
  }

  /** The gain on the lots that are not unwound. */
  long gainAt(MonthValue value) {
    return ForwardState.payoff(moveAt(value), Math.abs(lots), own, theirs);
  }

  /** The share of the loser's collateral that is used. */
  long usedPpm(MonthValue value) {
    return ForwardState.usedPpm(moveAt(value), Math.abs(lots), own, theirs);
  }

  private long moveAt(MonthValue value) {
    return (priceAt(value) - price) * Long.signum(lots);
  }

  /** With the desk as its first end. */
  Leg leg() {
    return new Leg(new PublishedPrice(month.terms()), price, lots, new Amounts(own, theirs));
  }
}
