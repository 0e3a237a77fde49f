package org.keelrow.node.api.results;

import java.lang.ref.SoftReference;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.keelrow.api.v1.Book;
import org.keelrow.api.v1.BookQuery;
import org.keelrow.api.v1.BookQuery.Grouping;
import org.keelrow.node.Host;
import org.keelrow.node.api.common.Inputs;
import org.keelrow.node.api.common.LedgerCalendar;
import org.keelrow.node.api.common.Names;
import org.keelrow.protocol.chain.FixingBook;
import org.keelrow.protocol.chain.FixingsOfDay;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.protocol.store.MissingEvents;

/** Answers one party's questions about its book. It keeps the last weeks' history between them. */
public final class DeskBook {
  /** More than a month, which the console draws. An older day has a history of its own made. */
  private static final int DAYS_KEPT = 45;

  private static final int MOST_DAYS = 366;
  private static final Set<Grouping> GROUPINGS =
      Set.of(Grouping.INDEX, Grouping.MONTH, Grouping.COUNTERPARTY, Grouping.BOOK);

  private final Host host;
  private final int account;
  private final Names names;
  private final FixingBook fixings;
  private SoftReference<TradeHistory> kept = new SoftReference<>(null);
  private SoftReference<PortfolioTrades> keptTrades = new SoftReference<>(null);

  public DeskBook(Host host, int account, Names names) {
    this.host = host;
    this.account = account;
    this.names = names;
    fixings = host.directory().fixings();
  }

  /**
   * @param books by contract, the book that its blotter row names
   */
  public synchronized Book report(BookQuery query, Supplier<Map<Hash, String>> books) {
    LedgerCalendar days = LedgerCalendar.of(host);
    int today = days.today();
    int to = query.getTo().isEmpty() ? today : Math.min(today, Inputs.date("to", query.getTo()));
    int from = query.getFrom().isEmpty() ? to : Inputs.date("from", query.getFrom());
    Inputs.require(from <= to, "from must not be later than to, or than today");
    Inputs.require(
        !query.getWithDays() || to - from < MOST_DAYS, "with_days is for up to 366 days");
    List<Grouping> by =
        query.getByCount() == 0 ? List.of(Grouping.INDEX, Grouping.MONTH) : query.getByList();
    Inputs.require(
        GROUPINGS.containsAll(by) && Set.copyOf(by).size() == by.size(),
        "by may have each of INDEX, MONTH, COUNTERPARTY and BOOK once");

    Book.Builder report = Book.newBuilder().setFrom(dateOf(from)).setTo(dateOf(to));
    Views views = host.views(account);
    TradeHistory history;
    try {
      history = covering(views, days.endOf(from - 1) + 1, days);
    } catch (MissingEvents | Refused away) {
      if (to < today) {
        throw away;
      }
      // A desk needs its open positions even while its history is away.
      history = new TradeHistory(views, host.lastEvent(account), fixings);
      report.setResultUnknown(true);
    }
    List<PortfolioResults> portfolios = List.of();
    try {
      portfolios = resultsOf(history, views);
    } catch (MissingEvents | Refused away) {
      if (to < today) {
        throw away;
      }
      report.setResultUnknown(true).setPortfoliosLeftOut(history.portfolios().size());
    }
    Months.Prices start = pricesOf(history, days, from - 1);
    Map<Hash, String> labels = by.contains(Grouping.BOOK) ? books.get() : Map.of();
    BookSums sums = new BookSums(by, labels, start, pricesOf(history, days, to));
    long last = days.endOf(to);
    for (Trade trade : history.trades()) {
      if (trade.isKnown()) {
        sums.add(trade, last);
      }
    }
    for (PortfolioResults portfolio : portfolios) {
      sums.add(portfolio, days.endOf(from - 1), last);
    }
    sums.addTo(report, names);
    BookDoubts.addTo(
        report,
        history,
        start.height,
        days.endOf(Math.min(to, today - 1)),
        days.isInDoubt(from, to));
    if (query.getWithDays() && !report.getResultUnknown()) {
      addDays(report, history, portfolios, days, from, to);
    }
    return (query.getAsCsv() ? report.setCsv(BookCsv.of(report)).clearRows() : report).build();
  }

  /** It makes their months known, so it comes before any prices are taken. */
  private List<PortfolioResults> resultsOf(TradeHistory history, Views views) {
    if (history.portfolios().isEmpty()) {
      return List.of();
    }
    PortfolioTrades trades = Objects.requireNonNullElseGet(keptTrades.get(), PortfolioTrades::new);
    keptTrades.clear(); // One that fails is left half changed.
    long oldest =
        history.portfolios().stream().mapToLong(held -> held.terms().since()).min().orElseThrow();
    trades.cover(views, host.lastEvent(account), oldest);
    keptTrades = new SoftReference<>(trades);
    return history.portfolios().stream()
        .map(
            held ->
                new PortfolioResults(
                    held, trades.of(held.contract().address), history.months, fixings))
        .toList();
  }

  private TradeHistory covering(Views views, long height, LedgerCalendar days) {
    long oldestKept = days.endOf(days.today() - DAYS_KEPT);
    boolean keeps = height > oldestKept || oldestKept < 0;
    TradeHistory history = keeps ? kept.get() : null;
    // A signature and a maturity have no event, so every record is read again once a day is over.
    if (history == null || history.madeAt <= days.endOf(days.today() - 1)) {
      history = new TradeHistory(views, host.lastEvent(account), fixings);
    }
    if (keeps) {
      kept.clear(); // One that fails is left half changed.
    }
    history.cover(views, host.lastEvent(account), height);
    if (keeps) {
      kept = new SoftReference<>(history);
    }
    return history;
  }

  /**
   * One pass over the trades serves all the days, since fetching a trade costs more than valuing
   * it.
   */
  private void addDays(
      Book.Builder report,
      TradeHistory history,
      List<PortfolioResults> portfolios,
      LedgerCalendar days,
      int from,
      int to) {
    Months.Prices[] prices = new Months.Prices[to - from + 2];
    long[] ends = new long[prices.length];
    long[] worth = new long[prices.length];
    for (int n = 0; n < prices.length; n++) {
      prices[n] = pricesOf(history, days, from - 1 + n);
      ends[n] = days.endOf(from - 1 + n);
    }
    for (Trade trade : history.trades()) {
      for (int n = 0; n < prices.length; n++) {
        List<Lot> lots = trade.at(ends[n]);
        for (int month = 0; month < lots.size(); month++) {
          Lot lot = lots.get(month);
          worth[n] += lot.realised() + lot.gainAt(prices[n].of(lot.month()));
        }
        if (trade.closedIn(ends[0], ends[n])) {
          for (int month = 0; month < trade.lastLots().size(); month++) {
            worth[n] += trade.closedGain(month);
          }
        }
      }
    }
    for (PortfolioResults portfolio : portfolios) {
      for (int n = 0; n < prices.length; n++) {
        worth[n] += portfolio.gainBy(ends[n], prices[n]);
      }
    }
    for (int n = 1; n < prices.length; n++) {
      report
          .addDaysBuilder()
          .setDate(dateOf(from - 1 + n))
          .setResult(worth[n] - worth[n - 1])
          .setSoFar(worth[n] - worth[0]);
    }
  }

  private Months.Prices pricesOf(TradeHistory history, LedgerCalendar days, int day) {
    return history.months.at(
        day < days.today() ? new FixingsOfDay(fixings, day, days.endOf(day)) : fixings);
  }

  private static String dateOf(int day) {
    return LocalDate.ofEpochDay(day).toString();
  }
}
