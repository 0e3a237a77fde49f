package org.keelrow.node.api.results;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.Margin;
import org.keelrow.rules.Lots;
import org.keelrow.rules.PortfolioPrices;
import org.keelrow.rules.PortfolioState;

/**
 * What each month of a portfolio has gained by any day, for one report. Its payments only move that
 * gain, so they do not appear.
 */
final class PortfolioResults {
  /** One month for the desk. Lots that have matured count as realised. */
  record Month(Months.Source source, long lots, long cost, long unrealised, long realised) {
    long gain() {
      return unrealised + realised;
    }
  }

  /** Takes what a portfolio with no trades was settled at. */
  private static final Lots.Slot FIRST = new Lots.Slot(0, 0);

  private final HeldPortfolio held;
  private final Map<Lots.Slot, NavigableMap<Long, PortfolioTrades.Net>> trades;
  private final Map<Lots.Slot, Months.Month> months = new TreeMap<>();
  private final long sign;
  private final long closedAt;
  private final List<Month> closed;

  PortfolioResults(
      HeldPortfolio held,
      Map<Lots.Slot, NavigableMap<Long, PortfolioTrades.Net>> trades,
      Months known,
      Fixings fixings) {
    this.held = held;
    this.trades = trades;
    sign = held.side().pick(1, -1);
    for (Lots.Slot slot : trades.isEmpty() ? Set.of(FIRST) : trades.keySet()) {
      months.put(slot, known.of(held.terms().month(slot.index(), slot.month())));
    }
    long height = Math.min(held.endedAt(), fixings.height());
    Margin margin =
        held.terms().rules().margin(held.terms().toBlob(), held.state(), fixings, height);
    // It is closed from its maturity on, however long its money then takes.
    closedAt = margin.maturity() <= height ? margin.maturity() : held.endedAt();
    PortfolioState state = PortfolioState.of(held.state());
    long gain =
        held.endedAt() < Long.MAX_VALUE
            ? held.gain()
            : sign * (state.paid() + state.within(margin.value()));
    closed = closedAt == Long.MAX_VALUE ? List.of() : closing(gain, margin.curve(), fixings);
  }

  Trade contract() {
    return held.contract();
  }

  /** The largest long while it runs. */
  long closedAt() {
    return closedAt;
  }

  /** The months that have lots or a gain after a block, at that day's prices. */
  List<Month> at(long height, Months.Prices day) {
    if (height >= closedAt) {
      return closed;
    }
    PortfolioPrices own = new PortfolioPrices(held.terms(), day.fixings);
    List<Month> found = new ArrayList<>();
    months.forEach(
        (slot, month) -> {
          PortfolioTrades.Net net = netAt(slot, height);
          if (net.lots() != 0 || net.realised() != 0) {
            boolean matured = own.hasMatured(slot, day.height);
            // Unlike a forward's, a month that matures with no index value takes its last curve's
            // price.
            OptionalLong price =
                matured ? own.price(slot, 0, day.height) : day.inAPortfolio(month.source()).price();
            found.add(monthOf(month, net, price, matured));
          }
        });
    return found;
  }

  long gainBy(long height, Months.Prices day) {
    return at(height, day).stream().mapToLong(Month::gain).sum();
  }

  /**
   * Whatever the last prices do not explain, such as a cut by the stakes, goes to the largest
   * month.
   */
  private List<Month> closing(long gain, long curve, Fixings fixings) {
    PortfolioPrices prices = new PortfolioPrices(held.terms(), fixings);
    List<Month> last = new ArrayList<>();
    months.forEach(
        (slot, month) ->
            last.add(
                monthOf(
                    month,
                    netAt(slot, Long.MAX_VALUE),
                    prices.price(slot, curve, closedAt),
                    false)));
    long rest = gain - last.stream().mapToLong(Month::gain).sum();
    if (rest != 0) {
      Month largest =
          Collections.max(last, Comparator.comparingLong(month -> Math.abs(month.cost())));
      last.add(new Month(largest.source, 0, 0, 0, rest));
    }
    last.removeIf(month -> month.lots == 0 && month.realised == 0);
    return last;
  }

  private PortfolioTrades.Net netAt(Lots.Slot slot, long height) {
    var step = trades.getOrDefault(slot, Collections.emptyNavigableMap()).floorEntry(height);
    return step == null ? PortfolioTrades.Net.NONE : step.getValue();
  }

  /** With no price, its lots are worth what they cost. */
  private Month monthOf(
      Months.Month month, PortfolioTrades.Net net, OptionalLong price, boolean matured) {
    long open = price.isEmpty() ? 0 : sign * (net.lots() * price.getAsLong() - net.cost());
    return matured
        ? new Month(month.source(), 0, 0, 0, sign * net.realised() + open)
        : new Month(
            month.source(), sign * net.lots(), sign * net.cost(), open, sign * net.realised());
  }
}
