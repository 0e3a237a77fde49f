package org.keelrow.rules;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.Refusal;

/**
 * Why a deal in a portfolio needs a person's yes, in words, or else the empty text. The end that
 * asks and the end that approves are told the same.
 */
public record PortfolioDoubts(PortfolioTerms terms, Fixings fixings) {
  private static final long LOW_MARGIN_PPM = 50_000;

  /**
   * @param usualDay the blocks in 24 hours
   */
  public String ofOpen(long usualDay) {
    String misfit = new Timing(new StripTerms(terms.month(0, 0), List.of()), fixings).misfit();
    return together(
        ofIndexes(),
        terms.day() == usualDay
            ? ""
            : "its day is %d blocks and not %d, which changes the time to meet a call and each cut-off"
                .formatted(terms.day(), usualDay),
        misfit.isEmpty() ? "" : "as for its first month, " + misfit,
        terms.indexes().stream().anyMatch(index -> index.marginPpm() < LOW_MARGIN_PPM)
            ? "a margin rate is under 5%, so one day's move may cut a gain"
            : "");
  }

  /** An index that the publisher's curves do not price could never be traded. */
  public String ofIndexes() {
    PortfolioPrices prices = new PortfolioPrices(terms, fixings);
    long height = fixings.height();
    long curve = prices.curveBy(height);
    return IntStream.range(0, terms.indexes().size())
        .filter(
            index ->
                IntStream.range(0, terms.months())
                    .allMatch(n -> prices.price(new Lots.Slot(index, n), curve, height).isEmpty()))
        .mapToObj(terms.indexes()::get)
        .map(
            index ->
                "the publisher's curve has no price for %s by the %s in its months"
                    .formatted(index.name(), index.unit().word()))
        .collect(joining("; "));
  }

  public String ofOrder(PortfolioOrder order) {
    return together(
        order.trade() == null ? "" : ofTrade(order.trade()),
        order.kind() == PortfolioOrder.Kind.WAIVING
            ? "it waives the margin, so a gain may not be paid in full"
            : "");
  }

  /**
   * A settlement names no price, so it is in doubt unless it is what a desk's book shows. Even then
   * it is, if that is far from the value without what may still be corrected.
   */
  public String ofSettlement(PortfolioState state, long firstsGain) {
    PortfolioPrices prices = new PortfolioPrices(terms, fixings);
    long value = state.within(prices.publishedValue(state));
    if (!isNear(state, firstsGain, prices, Band.NEWEST)) {
      return "it is far from the market: at the curve " + gains(value);
    }
    // A book and a margin round half a cent in opposite ways.
    long oddCents = state.lots().bySlot().values().stream().mapToLong(Math::abs).sum();
    if (Math.abs(firstsGain - value) > oddCents) {
      long height = fixings.height();
      return prices.curves().firstFrom(prices.curveBy(height) + 1) <= height
          ? "it leaves out the newest curve, which does not count yet, and at which " + gains(value)
          : "it is not the portfolio's value: at the published prices " + gains(value);
    }
    return isNear(state, firstsGain, prices, Band.COUNTED)
        ? ""
        : "it goes by prices that may still be corrected, and that are far from those before them";
  }

  /** Whether prices within a fifth of these would give the gain. */
  private boolean isNear(PortfolioState state, long gain, PortfolioPrices prices, Band.Middle way) {
    long value = state.cash();
    long room = 0;
    for (Map.Entry<Lots.Slot, Long> held : state.lots().bySlot().entrySet()) {
      long price = prices.by(way, held.getKey());
      value += held.getValue() * price;
      if (!prices.hasMatured(held.getKey(), fixings.height())) {
        room += Math.abs(held.getValue()) * Band.around(price, Market.FAR_PPM).reach();
      }
    }
    return gain >= state.within(value - room) && gain <= state.within(value + room);
  }

  private static String gains(long firsts) {
    return "the %s end gains %s"
        .formatted(firsts < 0 ? "second" : "first", Amounts.dollars(Math.abs(firsts)));
  }

  /** A month with no price is refused, so it raises no doubt. */
  private String ofTrade(PortfolioTrade trade) {
    Refusal.INVALID.unless(terms.has(trade.slots().getLast()), "the portfolio has no such month");
    PortfolioPrices prices = new PortfolioPrices(terms, fixings);
    if (trade.slots().stream().anyMatch(slot -> prices.published(slot) == 0)) {
      return "";
    }
    LotUnit unit = terms.indexes().get(trade.first().index()).unit();
    for (Band.Middle way : List.of(Band.NEWEST, Band.COUNTED)) {
      long usual =
          trade.slots().stream().mapToLong(slot -> prices.by(way, slot)).sum() / trade.months();
      if (!Band.around(usual, Market.FAR_PPM).has(trade.price())) {
        return "it is far from the market: %sthe curve is at %s"
            .formatted(
                way.equals(Band.COUNTED) ? "without what may still be corrected, " : "",
                unit.quote(usual));
      }
    }
    return "";
  }

  private static String together(String... doubts) {
    return Stream.of(doubts).filter(words -> !words.isEmpty()).collect(joining("; "));
  }
}
