package org.keelrow.node.api.results;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.keelrow.node.api.books.EventRange;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Former;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.Views;
import org.keelrow.rules.Lots;
import org.keelrow.rules.PortfolioOperation;
import org.keelrow.rules.PortfolioTrade;

/**
 * The trades of a party's portfolios, from its events. A portfolio's state has only net lots and
 * one sum of cash, so what each month cost takes every trade since the open. It reads an event
 * once, unless an older portfolio is asked about. It is of no more use once a method has thrown.
 */
final class PortfolioTrades {
  /**
   * One month of a portfolio after a trade, for the first end.
   *
   * @param cost of the net lots, which is negative for sales
   * @param realised the gain on the lots that have been netted, at their average cost
   */
  record Net(long lots, long cost, long realised) {
    static final Net NONE = new Net(0, 0, 0);

    Net plus(long more, long price) {
      long netted =
          Long.signum(more) == -Long.signum(lots) ? Math.min(Math.abs(more), Math.abs(lots)) : 0;
      long freed =
          netted == 0
              ? 0
              : cost / Math.abs(lots) * netted + cost % Math.abs(lots) * netted / Math.abs(lots);
      long proceeds = Long.signum(lots) * netted * price;
      return new Net(
          lots + more, cost - freed + more * price + proceeds, realised + proceeds - freed);
    }
  }

  /** For each month of each portfolio, how it stood after each block that traded it. */
  private final Map<Hash, Map<Lots.Slot, NavigableMap<Long, Net>>> months = new HashMap<>();

  private long since = Long.MAX_VALUE;
  private long read;

  /** Takes in the trades of every portfolio that opened from a height on. */
  void cover(Views views, long lastEvent, long height) {
    if (height < since) {
      months.clear();
      read = new EventRange(0, lastEvent).from(height, views).after();
      since = height;
    }
    new EventRange(read, lastEvent)
        .readOn(
            views,
            event -> {
              if (event.former() instanceof Former.Operation(Blob operation)
                  && PortfolioOperation.of(operation).order().trade()
                      instanceof PortfolioTrade trade) {
                add(event, trade);
              }
              read = event.number();
              return true;
            });
  }

  Map<Lots.Slot, NavigableMap<Long, Net>> of(Hash portfolio) {
    return months.getOrDefault(portfolio, Map.of());
  }

  private void add(Event event, PortfolioTrade trade) {
    for (Lots.Slot slot : trade.slots()) {
      NavigableMap<Long, Net> steps =
          months
              .computeIfAbsent(event.subject(), _ -> new TreeMap<>())
              .computeIfAbsent(slot, _ -> new TreeMap<>());
      Map.Entry<Long, Net> last = steps.isEmpty() ? Map.entry(0L, Net.NONE) : steps.lastEntry();
      steps.put(
          Math.max(event.signedAt(), last.getKey()),
          last.getValue().plus(trade.lots(), trade.price()));
    }
  }
}
