package org.keelrow.rules;

import java.util.OptionalInt;
import java.util.OptionalLong;
import org.keelrow.protocol.rules.Fixings;

/**
 * What a lot of a month is worth. Results, positions, alerts, slips, trust and tokens all go by
 * this, and no signed mark moves it.
 *
 * @param price in cents a lot; empty if nothing is published, so that it is worth its own price
 * @param curveDate with the basis {@code CURVE}, the date of that curve
 */
public record MonthValue(Basis basis, OptionalLong price, OptionalInt curveDate) {
  /** What a price goes by. */
  public enum Basis {
    /** The publisher has posted nothing for it. */
    NONE,
    /** The values so far, with the latest for each date that has none. */
    INDEX,
    /** The values so far, with what the newest curve expects for the other dates. */
    CURVE,
    /** It has matured. */
    FINAL
  }

  public static MonthValue of(ForwardTerms month, Fixings fixings) {
    return fixings.height() < month.maturity(fixings, fixings.height())
        ? expected(month, fixings)
        : new MonthValue(Basis.FINAL, month.settlementPrice(fixings), OptionalInt.empty());
  }

  /** The same, as if it had not matured. Only a new fixing changes that. */
  public static MonthValue expected(ForwardTerms month, Fixings fixings) {
    return new Pricing(month, fixings).value();
  }

  /** With none published, a contract has its own price. Only {@code forward.1} pays by a mark. */
  public long priceOf(ForwardTerms month, long agreed, long mark) {
    return price.orElse(basis == Basis.FINAL && month.waits() == null ? mark : agreed);
  }
}
