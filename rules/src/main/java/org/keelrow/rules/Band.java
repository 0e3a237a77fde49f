package org.keelrow.rules;

import java.math.BigInteger;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.ToLongBiFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.Gains;

/** The prices near a value. */
record Band(long middle, long reach) {
  private static final BigInteger MILLION = BigInteger.valueOf(1_000_000);

  /** A way to tell the price at which a month will settle, from its pricing and its last mark. */
  record Middle(ToLongBiFunction<Pricing, Long> expected) {
    long of(StripState.Holding month, Fixings fixings) {
      return band(month, fixings, 0).middle;
    }

    /** What the buyer gains on the whole month. */
    long worth(StripState.Holding month, Fixings fixings) {
      return month.lots() == 0 ? month.realised() : month.buyerGainAt(of(month, fixings));
    }

    /** A month that has matured has one price. */
    Band band(StripState.Holding month, Fixings fixings, long ppm) {
      Centre centre =
          fixings instanceof KnownMonths known
              ? known.centre(this, month.terms(), month.mark())
              : centre(month.terms(), month.mark(), fixings);
      return centre.matured ? new Band(centre.price, 0) : around(centre.price, ppm);
    }

    Centre centre(ForwardTerms month, long mark, Fixings fixings) {
      Pricing pricing = new Pricing(month, fixings);
      OptionalLong matured = pricing.finalPrice(mark);
      return new Centre(
          matured.orElseGet(() -> expected.applyAsLong(pricing, mark)), matured.isPresent());
    }
  }

  /** The price at which a month has settled, or is expected to. */
  record Centre(long price, boolean matured) {}

  static final Middle NEWEST = new Middle((pricing, _) -> pricing.expectedByNewest());
  static final Middle COUNTED = new Middle((pricing, _) -> pricing.expected());
  static final Middle TIMELY = new Middle(Pricing::expectedInTime);

  /**
   * Money may move unseen only near the settlement price that each of these implies, and counts at
   * the worst of them: the newest value or curve may be a slip, the latest that counts may be
   * stale, a coarse step can round either far from the index, and some dates may never get a value.
   * The last mark is not among them, since it could be walked anywhere.
   */
  static final List<Middle> MIDDLES =
      List.of(
          NEWEST,
          COUNTED,
          new Middle((pricing, _) -> pricing.unrounded().expectedByNewest()),
          TIMELY);

  /** Each price at which a month may be expected to settle. */
  static LongStream prices(StripState.Holding month, Fixings fixings) {
    return MIDDLES.stream().mapToLong(by -> by.of(month, fixings));
  }

  /**
   * What the next state is worth above this one, with each month at any of those prices. A slip in
   * one month can hide a true move in another, so no two months need go the same way.
   *
   * @param next null for a settlement
   */
  static Gains possibleGains(
      StripTerms terms, StripState state, @Nullable StripState next, Fixings fixings) {
    List<StripState.Holding> before = state.holdings(terms);
    List<StripState.Holding> after = next == null ? null : next.holdings(terms);
    Gains buyers = Gains.exactly(0);
    for (int n = 0; n < before.size(); n++) {
      StripState.Holding from = before.get(n);
      StripState.Holding to = after == null ? null : after.get(n);
      LongStream changes =
          MIDDLES.stream()
              .mapToLong(by -> (to == null ? 0 : by.worth(to, fixings)) - by.worth(from, fixings));
      buyers = buyers.plus(Gains.spanning(changes));
    }
    return terms.first().buyer() == Side.FIRST ? buyers : buyers.negated();
  }

  static Band around(long middle, long ppm) {
    if (ppm == ContractRules.ANY_PRICE) {
      return new Band(middle, In.MAX_CENTS);
    }
    BigInteger reach =
        BigInteger.valueOf(middle).abs().multiply(BigInteger.valueOf(ppm)).divide(MILLION);
    return new Band(middle, reach.min(BigInteger.valueOf(In.MAX_CENTS)).longValueExact());
  }

  /** Whether a month's lots may settle at this price unseen. */
  static boolean isFairPrice(StripState.Holding month, long price, Fixings fixings, long ppm) {
    return MIDDLES.stream().allMatch(by -> by.band(month, fixings, ppm).has(price));
  }

  /** Whether the gain lies between those with every month at one edge of its band or the other. */
  static boolean isFairGain(
      StripTerms terms, StripState state, long gain, Fixings fixings, long ppm) {
    return MIDDLES.stream()
        .allMatch(
            by ->
                isWithin(terms, state, gain, by, fixings, ppm)
                    && (ppm == ContractRules.ANY_PRICE
                        || !takesAll(terms, state, gain, by, fixings)));
  }

  /**
   * Whether the gain takes all of a collateral, and the market does not. That may run out within
   * the band, and then a price a thousand times as far gives the same gain.
   */
  private static boolean takesAll(
      StripTerms terms, StripState state, long gain, Middle by, Fixings fixings) {
    long any = ContractRules.ANY_PRICE;
    return gain != state.gainAt(terms, month -> month.terms().price())
        && (gain == state.gainAt(terms, month -> by.band(month, fixings, any).low())
            || gain == state.gainAt(terms, month -> by.band(month, fixings, any).high()))
        && gain != state.gainAt(terms, month -> by.of(month, fixings));
  }

  /** Whether what the next state is worth is such a gain, by each way to tell. */
  static boolean isFairChange(
      StripTerms terms, StripState state, StripState next, Fixings fixings, long ppm) {
    return MIDDLES.stream()
        .allMatch(
            by -> {
              long gain = next.gainAt(terms, month -> by.of(month, fixings));
              return isWithin(terms, state, gain, by, fixings, ppm);
            });
  }

  private static boolean isWithin(
      StripTerms terms, StripState state, long gain, Middle by, Fixings fixings, long ppm) {
    long one = state.gainAt(terms, month -> by.band(month, fixings, ppm).low());
    long other = state.gainAt(terms, month -> by.band(month, fixings, ppm).high());
    return gain >= Math.min(one, other) && gain <= Math.max(one, other);
  }

  boolean has(long price) {
    return Math.abs(price - middle) <= reach;
  }

  long low() {
    return Math.max(0, middle - reach);
  }

  long high() {
    return middle + reach;
  }
}
