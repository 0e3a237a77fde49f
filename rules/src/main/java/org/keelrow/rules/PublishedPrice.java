package org.keelrow.rules;

import java.util.List;
import java.util.OptionalLong;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.Leg;

/**
 * The price at which a month is expected to settle, by its publisher's curve and values.
 *
 * @param terms have only what that depends on, so that most contracts on a month have the same
 */
public record PublishedPrice(ForwardTerms terms) implements Leg.Source {
  private static final Waits SHORTEST = new Waits(2, 3);

  public PublishedPrice {
    boolean waits = terms.waits() != null;
    terms =
        new ForwardTerms(
            Side.FIRST,
            terms.index(),
            terms.publisher(),
            terms.dates(),
            waits ? 1 : terms.cutOff(),
            1,
            terms.unit(),
            1,
            terms.step(),
            1,
            1,
            waits ? SHORTEST : null);
  }

  static List<Leg> legs(StripTerms terms, StripState state) {
    return state.holdings(terms).stream()
        .filter(month -> month.lots() > 0)
        .map(PublishedPrice::legOf)
        .toList();
  }

  /** For a month that has lots. */
  public static Leg legOf(StripState.Holding month) {
    Side buyer = month.terms().buyer();
    return new Leg(
        new PublishedPrice(month.terms()),
        month.terms().price(),
        buyer.pick(month.lots(), -month.lots()),
        Amounts.seenBy(buyer, month.buyerCollateral(), month.sellerCollateral()));
  }

  @Override
  public OptionalLong price(Fixings fixings) {
    return MonthValue.expected(terms, fixings).price();
  }
}
