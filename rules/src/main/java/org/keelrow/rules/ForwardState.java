package org.keelrow.rules;

import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.rules.Refusal;

/**
 * What is left of a freight forward.
 *
 * @param realised what the buyer has gained on the lots already unwound
 * @param mark the last mark that both ends signed, at first the contract's price
 */
public record ForwardState(
    long lots, long buyerCollateral, long sellerCollateral, long realised, long mark)
    implements Writable {

  public ForwardState {
    Refusal.INVALID.unless(lots > 0 && lots <= ForwardTerms.MAX_LOTS, "lots out of range");
    Limits.checkPrice(mark, lots);
    Limits.checkStakes(buyerCollateral, sellerCollateral);
    Limits.checkStakes(
        Math.max(0, buyerCollateral - realised), Math.max(0, sellerCollateral + realised));
  }

  public static ForwardState of(Blob state) {
    return In.decode(state.bytes(), ForwardState::read);
  }

  public static ForwardState read(In in) {
    return new ForwardState(in.count(), in.cents(), in.cents(), in.signedCents(), in.cents());
  }

  public Blob toBlob() {
    return new Blob(encode());
  }

  /** The most that each end of the contract can still lose. */
  public Amounts stakes(ForwardTerms terms) {
    return Amounts.seenBy(
        terms.buyer(),
        Math.max(0, buyerCollateral - realised),
        Math.max(0, sellerCollateral + realised));
  }

  /** The most that each end of the contract can lose on the lots that are left. */
  public Amounts collateral(ForwardTerms terms) {
    return Amounts.seenBy(terms.buyer(), buyerCollateral, sellerCollateral);
  }

  /** What the contract's first end gains in all if the lots left settle at this price. */
  public long gainAt(ForwardTerms terms, long price) {
    long buyers = buyerGainAt(terms.price(), price);
    return terms.buyer().pick(buyers, -buyers);
  }

  /** The same for the buyer, of a forward that was agreed at {@code strike}. */
  public long buyerGainAt(long strike, long price) {
    return realised + payoff(price - strike, lots, buyerCollateral, sellerCollateral);
  }

  /** At this price or below the buyer has lost all its collateral. Negative if it never does. */
  public long buyerRunsOutAt(ForwardTerms terms) {
    return terms.price() - Math.ceilDiv(buyerCollateral, lots);
  }

  /** At this price or above the seller has lost all its collateral. */
  public long sellerRunsOutAt(ForwardTerms terms) {
    return terms.price() + Math.ceilDiv(sellerCollateral, lots);
  }

  public ForwardState after(ForwardTerms terms, ForwardOperation operation) {
    return switch (operation) {
      case ForwardOperation.Mark(long price) ->
          new ForwardState(lots, buyerCollateral, sellerCollateral, realised, price);
      case ForwardOperation.Collateral(long buyer, long seller) ->
          new ForwardState(lots, buyer, seller, realised, mark);
      case ForwardOperation.Unwind unwind -> unwound(terms, unwind);
    };
  }

  @Override
  public void write(Out out) {
    out.count(lots).count(buyerCollateral).count(sellerCollateral).signed(realised).count(mark);
  }

  private ForwardState unwound(ForwardTerms terms, ForwardOperation.Unwind unwind) {
    Refusal.INVALID.unless(
        unwind.lots() < lots, "an unwind must leave a lot; settle early to end the forward");
    long buyers = share(buyerCollateral, unwind.lots(), lots);
    long sellers = share(sellerCollateral, unwind.lots(), lots);
    return new ForwardState(
        lots - unwind.lots(),
        buyerCollateral - buyers,
        sellerCollateral - sellers,
        realised + payoff(unwind.price() - terms.price(), unwind.lots(), buyers, sellers),
        mark);
  }

  /** The collateral behind some of the lots. */
  static long share(long collateral, long some, long lots) {
    return collateral * some / lots;
  }

  /** Clamping the move first keeps the product small, so no index value can block a payout. */
  public static long payoff(long move, long lots, long buyers, long sellers) {
    return Math.clamp(Math.clamp(move, -buyers, sellers) * lots, -buyers, sellers);
  }

  /** The share of the loser's collateral that the same move uses, in millionths. */
  public static long usedPpm(long move, long lots, long buyers, long sellers) {
    long behindLoss = move < 0 ? buyers : sellers;
    if (move == 0 || behindLoss == 0) {
      return move == 0 ? 0 : 1_000_000;
    }
    return Math.abs(payoff(move, lots, buyers, sellers)) * 1_000_000 / behindLoss;
  }
}
