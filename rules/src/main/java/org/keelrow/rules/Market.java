package org.keelrow.rules;

import java.time.YearMonth;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.Curves;
import org.keelrow.protocol.rules.Fixings;

/**
 * The one judge of a forward's prices, for trust, for tokens and for people, who differ only in how
 * wide a band they allow. It goes by the publisher's curve and values or, with none, by the price
 * that both ends signed at the open. So neither end can move it.
 */
public record Market(StripTerms terms, Fixings fixings, long bandPpm) {
  /** A price that is off by over a fifth is far from the market, and a person is asked about it. */
  static final long FAR_PPM = 200_000;

  public static Market forPeople(StripTerms terms, Fixings fixings) {
    return new Market(terms, fixings, FAR_PPM);
  }

  /** An open is near the market if settling it at once for nothing would be. */
  public boolean hasOpen() {
    return hasGain(terms.opening(), 0);
  }

  /**
   * Whether an open is far from the market, to an end's loss. Its price is also weighed with no cap
   * by collateral, since the end could add to that later. If holidays have taken the place of all
   * the index's values, there is a market but nothing tells where, so any price may be far from it.
   */
  public boolean isOpenAgainst(Side end) {
    long gain = Band.possibleGains(terms, terms.opening(), null, fixings).negated().worstFor(end);
    return (gain < 0 && !hasOpen())
        || isPricePastTheBand(end)
        || terms.months().stream()
            .anyMatch(
                month -> new Pricing(month, fixings).isAllHolidays() && !month.isPriced(fixings));
  }

  /** With no cap by collateral. */
  boolean isPricePastTheBand(Side loser) {
    return Band.MIDDLES.stream().anyMatch(by -> loses(loser, by));
  }

  /** Whether an end loses by an open even if each month settles at its better edge of the band. */
  private boolean loses(Side end, Band.Middle by) {
    long price = terms.first().price();
    return terms.opening().holdings(terms).stream()
            .map(month -> by.band(month, fixings, bandPpm))
            .mapToLong(
                band -> end == terms.first().buyer() ? band.high() - price : price - band.low())
            .sum()
        < 0;
  }

  /** For a settlement at which the first end gains this much. */
  public boolean hasGain(StripState now, long gain) {
    return Band.isFairGain(terms, now, gain, fixings, bandPpm);
  }

  /** Throws as the rules do, if they refuse the operation. */
  public boolean has(StripState now, StripOperation asked) {
    return switch (asked.operation()) {
      case ForwardOperation.Mark(long price) -> hasMark(price, asked.month());
      case ForwardOperation.Unwind unwind ->
          now.named(terms, asked).stream()
              .map(now.holdings(terms)::get)
              .allMatch(month -> Band.isFairPrice(month, unwind.price(), fixings, bandPpm));
      // Collateral caps a loss, so a change of it can move as much money as a price does.
      case ForwardOperation.Collateral _ ->
          Band.isFairChange(terms, now, now.after(terms, asked), fixings, bandPpm);
    };
  }

  /**
   * @param month the one that is marked, or null for all
   */
  boolean hasMark(long price, @Nullable YearMonth month) {
    return marks(month).has(price);
  }

  public long lowestMark() {
    return marks(null).low();
  }

  public long highestMark() {
    return marks(null).high();
  }

  /** Each price at which the lots that are left may be expected to settle, the lowest first. */
  public List<Long> settlementPrices(StripState now) {
    return now.holdings(terms).stream()
        .filter(month -> month.lots() > 0)
        .flatMap(month -> Band.prices(month, fixings).boxed())
        .distinct()
        .sorted()
        .toList();
  }

  /** The curve's average for the months that it prices, or its price for the one that is named. */
  public OptionalLong curvePrice(@Nullable YearMonth named) {
    if (new Curves(fixings, terms.first().publisher()).newest() == null) {
      return OptionalLong.empty();
    }
    LongSummaryStatistics prices =
        terms.months().stream()
            .filter(month -> named == null || month.dates().month().equals(named))
            .flatMapToLong(month -> month.curvePrice(fixings).stream())
            .summaryStatistics();
    return prices.getCount() == 0
        ? OptionalLong.empty()
        : OptionalLong.of(prices.getSum() / prices.getCount());
  }

  private Band marks(@Nullable YearMonth month) {
    ForwardTerms first = terms.first();
    return Band.around(
        curvePrice(month).orElseGet(() -> first.newestFixing(fixings).orElse(first.price())),
        bandPpm);
  }
}
