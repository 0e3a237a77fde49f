package org.keelrow.node.api.books;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.keelrow.api.v1.Profit;
import org.keelrow.api.v1.ProfitPage;
import org.keelrow.api.v1.ProfitQuery;
import org.keelrow.node.api.common.BlockClock;
import org.keelrow.node.api.common.LedgerCalendar;
import org.keelrow.node.api.common.Names;
import org.keelrow.node.api.common.Page;
import org.keelrow.protocol.command.Booking;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.LedgerCharges;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.Views;

/**
 * Profit and loss by trade and by month, summed from the statement's events. Each page reads the
 * range again and keeps only its own trades, so that a large book takes little of the heap.
 */
public final class ProfitBook {
  private static final int MONTH_LENGTH = "2030-03".length();

  private final Names names;
  private final BlockClock clock;
  private final EventTimes times;
  private final ProfitQuery query;
  private final Hash start;
  private final int size;
  private final NavigableMap<Hash, ProfitPage.Trade.Builder> trades = new TreeMap<>();
  private final Map<String, Profit.Builder> months = new TreeMap<>();
  private final ProfitPage.Totals.Builder totals = ProfitPage.Totals.newBuilder();
  private final Profit.Builder total = Profit.newBuilder();

  public ProfitBook(Names names, BlockClock clock, ProfitQuery query) {
    this.names = names;
    this.clock = new LedgerCalendar(clock).clock();
    this.times = new EventTimes(this.clock);
    this.query = query;
    this.start = Page.hashAt(query.getPageToken());
    this.size = Page.size(query.getPageSize());
  }

  public ProfitPage page(Views views, long lastEvent) {
    EventRange range =
        new EventRange(0, lastEvent).within(query.getFrom(), query.getTo(), views, clock);
    range.read(
        views,
        event -> {
          if (!range.leavesOut(event.number())) {
            add(event);
          }
          return true;
        });
    ProfitPage.Builder page = ProfitPage.newBuilder();
    if (trades.size() > size) {
      page.setNextPageToken(trades.pollLastEntry().getKey().toString());
    }
    trades.values().forEach(page::addTrades);
    if (query.getPageToken().isEmpty()) {
      months.forEach((month, sum) -> totals.addMonthsBuilder().setMonth(month).setProfit(sum));
      page.setTotals(totals.setProfit(total));
    }
    return page.build();
  }

  private void add(Event event) {
    Booking booking = event.booking();
    long gain = booking == null ? 0 : booking.gain();
    LedgerCharges charges = LedgerCharges.of(event);
    boolean counts = gain != 0 || event.interest() != 0 || charges.fees() + charges.bondsLost() > 0;
    if (counts) {
      String month = times.of(event).substring(0, MONTH_LENGTH);
      add(months.computeIfAbsent(month, _ -> Profit.newBuilder()), gain, event, charges);
      add(total, gain, event, charges);
    }
    boolean ended = event.kind() == Event.Kind.CONTRACT_ENDED;
    if (booking == null) {
      totals.setContractsLeftOut(totals.getContractsLeftOut() + (ended ? 1 : 0));
    } else if ((counts || ended) && booking.contract().compareTo(start) >= 0) {
      ProfitPage.Trade.Builder trade =
          trades.computeIfAbsent(booking.contract(), _ -> blank(booking));
      add(trade.getProfitBuilder(), gain, event, charges);
      if (ended) {
        trade.setEndedAt(times.of(event));
      }
      // One more than a page is kept, to say where the next starts.
      if (trades.size() > size + 1) {
        trades.pollLastEntry();
      }
    }
  }

  private ProfitPage.Trade.Builder blank(Booking booking) {
    return ProfitPage.Trade.newBuilder()
        .setContract(booking.contract().toString())
        .setReference(booking.reference())
        .setCounterparty(names.ref(booking.counterparty()));
  }

  private static void add(Profit.Builder sum, long gain, Event event, LedgerCharges charges) {
    sum.setGain(sum.getGain() + gain)
        .setInterest(sum.getInterest() + event.interest())
        .setFees(sum.getFees() - charges.fees())
        .setBondsLost(sum.getBondsLost() - charges.bondsLost())
        .setNet(sum.getGain() + sum.getInterest() + sum.getFees() + sum.getBondsLost());
  }
}
