package org.keelrow.rules;

import java.nio.charset.StandardCharsets;
import java.util.OptionalLong;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.Refusal;

/**
 * The parameters of a freight forward. Prices and index values are in cents a lot.
 *
 * @param buyer the end that gains when the index rises
 * @param publisher the account whose index values count
 * @param cutOff values count if they are in a block before this height, which is the maturity
 * @param step the average is rounded to a multiple of this, half up
 */
public record ForwardTerms(
    Side buyer,
    String index,
    int publisher,
    PricingDates dates,
    long cutOff,
    long lots,
    LotUnit unit,
    long price,
    long step,
    long buyerCollateral,
    long sellerCollateral)
    implements Writable {
  public static final int MAX_INDEX_BYTES = 32;
  public static final long MAX_LOTS = 1_000_000;

  private static final LotUnit[] UNITS = LotUnit.values();

  public ForwardTerms {
    int indexBytes = index.getBytes(StandardCharsets.UTF_8).length;
    Refusal.INVALID.unless(
        indexBytes > 0 && indexBytes <= MAX_INDEX_BYTES, "an index name is 1 to 32 bytes");
    Refusal.INVALID.unless(publisher >= 0, "the publisher is not an account");
    Refusal.INVALID.unless(cutOff > 0 && cutOff <= 1L << 62, "the cut-off is not a height");
    Refusal.INVALID.unless(lots > 0 && lots <= MAX_LOTS, "lots must be from 1 to 1,000,000");
    Limits.checkPrice(price, lots);
    Refusal.INVALID.unless(
        step > 0 && step <= LeaseTerms.MAX_TOTAL, "the rounding step is out of range");
    Limits.checkStakes(buyerCollateral, sellerCollateral);
  }

  public static ForwardTerms of(Blob params) {
    return In.decode(params.bytes(), ForwardTerms::read);
  }

  public static ForwardTerms read(In in) {
    return new ForwardTerms(
        Side.read(in),
        in.text(MAX_INDEX_BYTES),
        in.id(),
        PricingDates.read(in),
        in.count(),
        in.count(),
        in.choice(UNITS),
        in.cents(),
        in.cents(),
        in.cents(),
        in.cents());
  }

  public Blob toBlob() {
    return new Blob(encode());
  }

  /** The state in which the forward opens. */
  public ForwardState opening() {
    return new ForwardState(lots, buyerCollateral, sellerCollateral, 0, price);
  }

  /** The rounded average of the values published before the cut-off, if there is one. */
  public OptionalLong settlementPrice(Fixings fixings) {
    long sum = 0;
    long count = 0;
    for (int date : dates.all()) {
      OptionalLong value = fixings.valueBefore(publisher, index, date, cutOff);
      if (value.isPresent()) {
        sum = Math.addExact(sum, value.getAsLong());
        count++;
      }
    }
    return count == 0
        ? OptionalLong.empty()
        : OptionalLong.of(step * Math.floorDiv(2 * sum + count * step, 2 * count * step));
  }

  @Override
  public void write(Out out) {
    out.choice(buyer).text(index).count(publisher).put(dates).count(cutOff).count(lots);
    out.choice(unit).count(price).count(step).count(buyerCollateral).count(sellerCollateral);
  }
}
