package org.keelrow.node.api.results;

import java.lang.ref.SoftReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.Book;
import org.keelrow.api.v1.BookQuery;
import org.keelrow.node.Host;
import org.keelrow.node.api.common.LedgerCalendar;
import org.keelrow.node.api.common.Names;
import org.keelrow.protocol.chain.FixingBook;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.protocol.store.MissingEvents;

/** Answers one party's questions about its book. It keeps the last weeks' history between them. */
public final class DeskBook {
  private final Host host;
  private final ReportRoom room;
  private final int account;
  private final Names names;
  private final FixingBook fixings;
  private SoftReference<TradeHistory> kept = new SoftReference<>(null);
  private SoftReference<PortfolioTrades> keptTrades = new SoftReference<>(null);

  /** A day on which the last weeks did not fit, so that each report keeps only what it needs. */
  private int crampedOn = Integer.MIN_VALUE;

  public DeskBook(Host host, int account, Names names, ReportRoom room) {
    this.room = room;
    this.host = host;
    this.account = account;
    this.names = names;
    fixings = host.directory().fixings();
  }

  /**
   * @param books visits each contract whose blotter row names a book, with that book
   */
  public synchronized Book report(BookQuery query, Consumer<BiConsumer<Hash, String>> books) {
    BookQuestion question = BookQuestion.of(query, LedgerCalendar.of(host), books);
    int today = question.days().today();
    for (boolean keeps = crampedOn != today; ; keeps = false) {
      try {
        Book.Builder report = answer(question, keeps);
        return (query.getAsCsv() ? report.setCsv(BookCsv.of(report)).clearRows() : report).build();
      } catch (ReportRoom.Full full) {
        if (!keeps) {
          throw full.refusal();
        }
        crampedOn = full.evenAlone && question.isRecent() ? today : crampedOn;
      }
    }
  }

  private Book.Builder answer(BookQuestion question, boolean keeps) {
    Views views = host.views(account);
    DayEnds ends = question.ends(keeps);
    try (var claim = room.new Claim()) {
      BookDraft draft = new BookDraft(question, fixings, claim);
      TradeHistory history;
      try {
        history = covering(views, question, ends, claim, keeps && question.isRecent(), draft);
      } catch (MissingEvents | Refused away) {
        if (question.isOver()) {
          throw away;
        }
        // A desk needs its open positions even while its history is away.
        claim.close();
        draft = new BookDraft(question, fixings, claim);
        history = new TradeHistory(views, host.lastEvent(account), fixings, ends, claim);
        draft.report.setResultUnknown(true);
      }
      for (Trade trade : history.trades()) {
        draft.add(trade, history.isBooked(trade));
      }
      PortfolioTrades trades;
      try {
        trades = tradesOf(history, views, ends, claim);
      } catch (MissingEvents | Refused away) {
        if (question.isOver()) {
          throw away;
        }
        draft.report.setResultUnknown(true).setPortfoliosLeftOut(history.portfolios().size());
        return draft.finish(names);
      }
      for (HeldPortfolio held : history.portfolios()) {
        draft.add(
            new PortfolioResults(
                held, trades.of(held.contract().address), history.months, fixings));
      }
      return draft.finish(names);
    }
  }

  private PortfolioTrades tradesOf(
      TradeHistory history, Views views, DayEnds ends, ReportRoom.Claim claim) {
    if (history.portfolios().isEmpty()) {
      return new PortfolioTrades(claim);
    }
    long oldest =
        history.portfolios().stream().mapToLong(held -> held.terms().since()).min().orElseThrow();
    PortfolioTrades trades = keptTrades.get();
    keptTrades.clear(); // One that fails is left half changed.
    if (trades == null || !trades.canCover(oldest, ends)) {
      trades = new PortfolioTrades(claim);
    }
    trades.cover(views, host.lastEvent(account), oldest, ends, claim);
    keptTrades = new SoftReference<>(trades);
    return trades;
  }

  /** A history that is not to be kept gives the draft each contract as it ends. */
  private TradeHistory covering(
      Views views,
      BookQuestion question,
      DayEnds ends,
      ReportRoom.Claim claim,
      boolean keeps,
      BookDraft draft) {
    LedgerCalendar days = question.days();
    TradeHistory history = keeps ? takeKept(days, ends) : null;
    if (history == null) {
      history = new TradeHistory(views, host.lastEvent(account), fixings, ends, claim);
    } else {
      history.countFor(claim);
    }
    history.cover(
        views,
        host.lastEvent(account),
        days.endOf(question.from() - 1) + 1,
        keeps ? null : trade -> draft.add(trade, !trade.isOther));
    if (keeps) {
      kept = new SoftReference<>(history);
    }
    return history;
  }

  /** It is taken away while in use, since one that fails is left half changed. */
  private @Nullable TradeHistory takeKept(LedgerCalendar days, DayEnds ends) {
    TradeHistory history = kept.get();
    kept.clear();
    // A signature and a maturity have no event, so every record is read again once a day is over.
    return history != null
            && history.madeAt > days.endOf(days.today() - 1)
            && history.ends.hasAll(ends, Long.MAX_VALUE)
        ? history
        : null;
  }
}
