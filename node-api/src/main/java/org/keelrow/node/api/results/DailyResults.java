package org.keelrow.node.api.results;

import java.time.LocalDate;
import java.util.List;
import org.keelrow.api.v1.Book;

/**
 * The result of each day of a range. One pass over the trades serves all the days, since fetching a
 * trade costs more than valuing it.
 */
final class DailyResults {
  private final long[] ends;
  private final List<Months.Prices> prices;
  private final long[] worth;

  /** Both start with the day before the range. They are empty if no days are wanted. */
  DailyResults(long[] ends, List<Months.Prices> prices) {
    this.ends = ends;
    this.prices = prices;
    worth = new long[ends.length];
  }

  void add(Trade trade) {
    for (int n = 0; n < ends.length; n++) {
      List<Lot> lots = trade.at(ends[n]);
      for (int month = 0; month < lots.size(); month++) {
        Lot lot = lots.get(month);
        worth[n] += lot.realised() + lot.gainAt(prices.get(n).of(lot.month()));
      }
      if (trade.closedIn(ends[0], ends[n])) {
        for (int month = 0; month < trade.lastLots().size(); month++) {
          worth[n] += trade.closedGain(month);
        }
      }
    }
  }

  void add(PortfolioResults portfolio) {
    for (int n = 0; n < ends.length; n++) {
      worth[n] += portfolio.gainBy(ends[n], prices.get(n));
    }
  }

  void addTo(Book.Builder report, int from) {
    for (int n = 1; n < ends.length; n++) {
      report
          .addDaysBuilder()
          .setDate(LocalDate.ofEpochDay(from - 1 + n).toString())
          .setResult(worth[n] - worth[n - 1])
          .setSoFar(worth[n] - worth[0]);
    }
  }
}
