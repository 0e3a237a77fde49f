package org.keelrow.rules;

import java.math.BigInteger;
import java.util.List;
import java.util.function.ToLongFunction;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.Fixings;

/** The prices near a value. */
record Band(long middle, long reach) {
  private static final BigInteger MILLION = BigInteger.valueOf(1_000_000);

  /**
   * Money may move unseen only near the settlement price that each of these implies: the newest
   * value may be a slip, the latest that counts may be stale, and a coarse step can round either
   * far from the index. The last mark is not among them, since it could be walked anywhere.
   */
  private static final List<ToLongFunction<Pricing>> MIDDLES =
      List.of(
          Pricing::expectedByNewest,
          Pricing::expected,
          pricing -> pricing.unrounded().expectedByNewest());

  static Band around(long middle, long ppm) {
    if (ppm == ContractRules.ANY_PRICE) {
      return new Band(middle, In.MAX_CENTS);
    }
    BigInteger reach =
        BigInteger.valueOf(middle).abs().multiply(BigInteger.valueOf(ppm)).divide(MILLION);
    return new Band(middle, reach.min(BigInteger.valueOf(In.MAX_CENTS)).longValueExact());
  }

  /** Whether a month's lots may settle at this price unseen. */
  static boolean isFairPrice(ForwardTerms month, long price, Fixings fixings, long ppm) {
    Pricing pricing = new Pricing(month, fixings);
    return MIDDLES.stream().allMatch(by -> around(by.applyAsLong(pricing), ppm).has(price));
  }

  /** Whether the gain lies between those with every month at one edge of its band or the other. */
  static boolean isFairGain(
      StripTerms terms, StripState state, long gain, Fixings fixings, long ppm) {
    for (ToLongFunction<Pricing> by : MIDDLES) {
      ToLongFunction<StripState.Holding> middle =
          month -> by.applyAsLong(new Pricing(month.terms(), fixings));
      long one = state.gainAt(terms, month -> around(middle.applyAsLong(month), ppm).low());
      long other = state.gainAt(terms, month -> around(middle.applyAsLong(month), ppm).high());
      if (gain < Math.min(one, other) || gain > Math.max(one, other)) {
        return false;
      }
    }
    return true;
  }

  boolean has(long price) {
    return Math.abs(price - middle) <= reach;
  }

  private long low() {
    return Math.max(0, middle - reach);
  }

  private long high() {
    return middle + reach;
  }
}
