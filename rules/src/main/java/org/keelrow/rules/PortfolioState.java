package org.keelrow.rules;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.rules.LeasePayment;
import org.keelrow.protocol.rules.Refusal;

/**
 * What a portfolio holds. Amounts are the first end's, in cents.
 *
 * @param cash what its trades have brought in, less what they cost and what has been paid out
 * @param since the height of the curve at which it was agreed
 * @param paid all payments so far
 * @param payment the last of them
 */
public record PortfolioState(
    Lots lots, long cash, Amounts stakes, long since, long paid, @Nullable LeasePayment payment)
    implements Writable {

  public PortfolioState {
    Refusal.INVALID.unless(
        Math.abs(cash) <= In.MAX_CENTS && Math.abs(paid) <= In.MAX_CENTS,
        "the portfolio's sums are too large");
    Limits.checkStakes(stakes.first(), stakes.second());
  }

  public static PortfolioState of(Blob state) {
    return In.decode(
        state.bytes(),
        in ->
            new PortfolioState(
                Lots.read(in),
                in.signedCents(),
                Amounts.read(in),
                in.upTo(PortfolioTerms.LAST_HEIGHT),
                in.signedCents(),
                LeasePayment.read(in)));
  }

  public Blob toBlob() {
    return new Blob(encode());
  }

  /** The first end's gain, as far as the stakes go. */
  public long within(long gain) {
    return Math.clamp(gain, -stakes.first(), stakes.second());
  }

  public PortfolioState after(PortfolioTerms terms, PortfolioOperation operation) {
    PortfolioTrade trade = operation.order().trade();
    Refusal.INVALID.unless(
        trade == null || terms.has(trade.slots().getLast()),
        "the portfolio has no such index or month");
    LeasePayment next = operation.payment();
    long gain = next == null ? 0 : next.gain();
    Refusal.INVALID.unless(gain == within(gain), "a payment is at most its payer's stake");
    Refusal.INVALID.unless(
        next == null || LeasePayment.gainFrom(next.lease(), payment) == 0, "a lease pays once");
    return new PortfolioState(
        trade == null ? lots : lots.plus(trade),
        cash - gain - (trade == null ? 0 : trade.cost()),
        Objects.requireNonNullElse(operation.stakes(), stakes),
        operation.since(),
        paid + gain,
        next == null ? payment : next);
  }

  @Override
  public void write(Out out) {
    out.put(lots).signed(cash).put(stakes).count(since).signed(paid);
    LeasePayment.write(payment, out);
  }
}
