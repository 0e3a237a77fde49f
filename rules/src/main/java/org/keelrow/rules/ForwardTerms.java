package org.keelrow.rules;

import java.nio.charset.StandardCharsets;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.IndexNames;
import org.keelrow.protocol.rules.Refusal;

/**
 * The parameters of a freight forward. Prices and index values are in cents a lot.
 *
 * @param buyer the end that gains when the index rises
 * @param publisher the account whose index values count
 * @param cutOff the maturity, unless it waits for the publisher
 * @param step the average is rounded to a multiple of this, half up
 * @param waits absent under {@code forward.1}, which takes whatever is posted before the cut-off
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
    long sellerCollateral,
    @Nullable Waits waits)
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
    Refusal.INVALID.unless(waits != null || unit.parts() == 1, "forward.1 has no half days");
    if (waits != null) {
      Refusal.INVALID.unless(!IndexNames.key(index).isEmpty(), "an index name cannot be blank");
      Refusal.INVALID.unless(
          waits.longStop() - cutOff >= waits.correction(),
          "the long-stop must follow the cut-off by at least the time to correct a value");
    }
  }

  /** Terms under {@code forward.1}. */
  public ForwardTerms(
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
      long sellerCollateral) {
    this(
        buyer,
        index,
        publisher,
        dates,
        cutOff,
        lots,
        unit,
        price,
        step,
        buyerCollateral,
        sellerCollateral,
        null);
  }

  public static ForwardTerms of(Blob params) {
    return In.decode(params.bytes(), ForwardTerms::read);
  }

  static ForwardTerms read(In in) {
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
        in.cents(),
        in.isDone() ? null : Waits.read(in));
  }

  public Blob toBlob() {
    return new Blob(encode());
  }

  /** The state in which the forward opens. */
  public ForwardState opening() {
    return new ForwardState(lots, buyerCollateral, sellerCollateral, 0, price);
  }

  /** The name of the rules that these terms are for. */
  public String rules() {
    return waits == null ? ForwardRules.NAME : ForwardRules.NAME_2;
  }

  /** The same terms under {@code forward.2}, or with no waits under {@code forward.1}. */
  public ForwardTerms with(@Nullable Waits waiting) {
    return on(dates, cutOff, waiting);
  }

  /** The same terms for other dates. */
  ForwardTerms on(PricingDates otherDates, long otherCutOff, @Nullable Waits waiting) {
    return new ForwardTerms(
        buyer,
        index,
        publisher,
        otherDates,
        otherCutOff,
        lots,
        unit,
        price,
        step,
        buyerCollateral,
        sellerCollateral,
        waiting);
  }

  /**
   * The same month as an exchange lists it: whole lots on its weekdays, with a step of one cent.
   */
  public ForwardTerms usual() {
    return new ForwardTerms(
        buyer,
        index,
        publisher,
        PricingDates.weekdaysOf(dates.month()),
        cutOff,
        lots,
        unit == LotUnit.HALF_DAY ? LotUnit.DAY : unit,
        price,
        1,
        buyerCollateral,
        sellerCollateral,
        waits);
  }

  /** The same terms with a step of one cent. */
  ForwardTerms unrounded() {
    return new ForwardTerms(
        buyer,
        index,
        publisher,
        dates,
        cutOff,
        lots,
        unit,
        price,
        1,
        buyerCollateral,
        sellerCollateral,
        waits);
  }

  /** The height by which it matures, whatever is posted. */
  public long longStop() {
    return waits == null ? cutOff : waits.longStop();
  }

  /** Its maturity if that has come by this height, and otherwise the next at which it could. */
  public long maturity(Fixings fixings, long height) {
    if (waits == null || height < cutOff) {
      return cutOff;
    }
    // Nothing that is posted from now on counts any sooner.
    return Math.min(settlement(fixings).maturity(), height + waits.correction());
  }

  /** Whether any of its pricing dates has been posted. */
  public boolean hasValues(Fixings fixings) {
    return settlement(fixings).missing().size() < dates.all().size();
  }

  public Settlement settlement(Fixings fixings) {
    return new Pricing(this, fixings).settlement();
  }

  /** The rounded average of the values that count, if there is one. */
  public OptionalLong settlementPrice(Fixings fixings) {
    return settlement(fixings).average(step);
  }

  /** The price that stands in if no value counts. */
  public long unpriced(ForwardState state) {
    return waits == null ? state.mark() : price;
  }

  /** The publisher's value for the latest date that has one, even if it may still be corrected. */
  public OptionalLong newestFixing(Fixings fixings) {
    return new Pricing(this, fixings).newest();
  }

  boolean isPriced(Fixings fixings) {
    return newestFixing(fixings).isPresent() || curvePrice(fixings).isPresent();
  }

  /** What its publisher's newest curve makes a lot worth, if that prices it. */
  public OptionalLong curvePrice(Fixings fixings) {
    return new Pricing(this, fixings).atTheCurve();
  }

  @Override
  public void write(Out out) {
    out.choice(buyer).text(index).count(publisher).put(dates).count(cutOff).count(lots);
    out.choice(unit).count(price).count(step).count(buyerCollateral).count(sellerCollateral);
    if (waits != null) {
      out.put(waits);
    }
  }
}
