package org.keelrow.rules;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.LongSummaryStatistics;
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
   * A settlement is near the market if prices within a fifth of the published ones would give it.
   * One at the portfolio's own value is out of date once a newer curve is sealed.
   */
  public String ofSettlement(PortfolioState state, long firstsGain) {
    PortfolioPrices prices = new PortfolioPrices(terms, fixings);
    long height = fixings.height();
    long value = prices.publishedValue(state);
    long room =
        state.lots().bySlot().entrySet().stream()
            .filter(held -> !prices.hasMatured(held.getKey(), height))
            .mapToLong(
                held -> {
                  long price = prices.published(held.getKey());
                  return Math.abs(held.getValue())
                      * (Band.around(price, Market.FAR_PPM).high() - price);
                })
            .sum();
    String gains =
        "the %s end gains %s"
            .formatted(
                value < 0 ? "second" : "first", Amounts.dollars(Math.abs(state.within(value))));
    if (firstsGain < state.within(value - room) || firstsGain > state.within(value + room)) {
      return "it is far from the market: at the curve " + gains;
    }
    long curve = prices.curveBy(height);
    return prices.curves().firstFrom(curve + 1) <= height
            && firstsGain != state.within(value)
            && firstsGain == state.within(prices.worth(state, curve, height).value())
        ? "it leaves out the newest curve, which does not count yet, and at which " + gains
        : "";
  }

  /** A month with no price is refused, so it raises no doubt. */
  private String ofTrade(PortfolioTrade trade) {
    Refusal.INVALID.unless(terms.has(trade.slots().getLast()), "the portfolio has no such month");
    LongSummaryStatistics prices =
        trade.slots().stream()
            .map(slot -> MonthValue.of(terms.month(slot.index(), slot.month()), fixings))
            .flatMapToLong(value -> value.price().stream())
            .summaryStatistics();
    if (prices.getCount() < trade.months()) {
      return "";
    }
    long usual = prices.getSum() / prices.getCount();
    return Band.around(usual, Market.FAR_PPM).has(trade.price())
        ? ""
        : "it is far from the market: the curve is at "
            + terms.indexes().get(trade.first().index()).unit().quote(usual);
  }

  private static String together(String... doubts) {
    return Stream.of(doubts).filter(words -> !words.isEmpty()).collect(joining("; "));
  }
}
