package org.keelrow.node.api.results;

import java.time.YearMonth;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.Book;
import org.keelrow.api.v1.BookQuery.Grouping;
import org.keelrow.api.v1.BookRow;
import org.keelrow.api.v1.Forward;
import org.keelrow.node.api.common.Inputs;
import org.keelrow.node.api.common.Names;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.rules.IndexNames;
import org.keelrow.rules.MonthValue;

/** Sums trades into a report's rows, from the end of one day to the end of another. */
final class BookSums {
  private static final int MOST_ROWS = 20_000;
  private static final int ROW_BYTES = 800;

  /** A part that the rows are not grouped by is the same for all. */
  private record Key(
      Months.@Nullable Index index, @Nullable YearMonth month, int peer, String book) {}

  private final List<Grouping> by;
  private final boolean byIndex;
  private final boolean byMonth;
  private final boolean byPeer;
  private final Supplier<Map<Hash, String>> books;
  private final ReportRoom.Claim claim;
  private final Months.Prices start;
  private final Months.Prices end;
  private final Map<Key, RowSum> rows = new HashMap<>();
  private @Nullable RowSum total;

  BookSums(
      List<Grouping> by,
      Supplier<Map<Hash, String>> books,
      Months.Prices start,
      Months.Prices end,
      ReportRoom.Claim claim) {
    this.claim = claim;
    this.by = by;
    byIndex = by.contains(Grouping.INDEX);
    byMonth = by.contains(Grouping.MONTH);
    byPeer = by.contains(Grouping.COUNTERPARTY);
    this.books = books;
    this.start = start;
    this.end = end;
  }

  /**
   * @param last the last block whose changes count
   */
  void add(Trade trade, long last) {
    String book = books.get().getOrDefault(trade.address, "");
    List<Lot> before = trade.at(start.height);
    List<Lot> after = trade.at(last);
    boolean closed = trade.closedIn(start.height, last);
    if (before.isEmpty() && after.isEmpty() && !closed) {
      return;
    }
    for (int n = 0; n < trade.lastLots().size(); n++) {
      if (!closed && isBlank(before, n) && isBlank(after, n)) {
        continue;
      }
      Months.Month month = trade.lastLots().get(n).month();
      total = total == null ? new RowSum(month.source()) : total;
      RowSum row = rowOf(month.source(), trade.peer, book);
      if (!before.isEmpty()) {
        long gain = before.get(n).realised() + before.get(n).gainAt(start.of(month));
        row.addBefore(gain);
        total.addBefore(gain);
      }
      if (closed) {
        row.addClosed(trade, trade.closedGain(n));
        total.addClosed(trade, trade.closedGain(n));
      } else if (!after.isEmpty()) {
        row.add(trade, after.get(n), end.of(month));
        total.add(trade, after.get(n), end.of(month));
      }
    }
  }

  /**
   * @param after the last block before the range
   */
  void add(PortfolioResults portfolio, long after, long last) {
    if (portfolio.closedAt() <= after) {
      return;
    }
    Trade contract = portfolio.contract();
    for (PortfolioResults.Month month : portfolio.at(after, start)) {
      sumsOf(month, contract).forEach(sum -> sum.addBefore(month.gain()));
    }
    for (PortfolioResults.Month month : portfolio.at(last, end)) {
      for (RowSum sum : sumsOf(month, contract)) {
        if (portfolio.closedAt() <= last) {
          sum.addClosed(contract, month.gain());
        } else {
          sum.add(contract, month);
        }
      }
    }
  }

  private List<RowSum> sumsOf(PortfolioResults.Month month, Trade contract) {
    total = total == null ? new RowSum(month.source()) : total;
    return List.of(rowOf(month.source(), contract.peer, ""), total);
  }

  private static boolean isBlank(List<Lot> lots, int n) {
    return lots.isEmpty() || (lots.get(n).lots() == 0 && lots.get(n).realised() == 0);
  }

  private RowSum rowOf(Months.Source source, int peer, String book) {
    Key key =
        new Key(
            byIndex ? source.index() : null,
            byMonth ? source.month() : null,
            byPeer ? peer : 0,
            book);
    RowSum row = rows.get(key);
    if (row == null) {
      Inputs.require(rows.size() < MOST_ROWS, "over 20,000 rows; group them by less");
      claim.add(ROW_BYTES);
      row = new RowSum(source);
      rows.put(key, row);
    }
    row.spell(source);
    return row;
  }

  void addTo(Book.Builder report, Names names) {
    boolean withResult = !report.getResultUnknown();
    Map<Integer, MonthValue> prices = new HashMap<>();
    rows.entrySet().stream()
        .map(entry -> show(entry.getKey(), entry.getValue(), withResult, names, prices))
        .sorted(by.stream().map(BookSums::order).reduce(Comparator::thenComparing).orElseThrow())
        .forEach(report::addRows);
    report.setTotal(total == null ? BookRow.newBuilder() : total.show(withResult));
  }

  private BookRow show(
      Key key, RowSum sum, boolean withResult, Names names, Map<Integer, MonthValue> prices) {
    BookRow.Builder row = sum.show(withResult).setBook(key.book);
    if (key.index != null) {
      row.setIndex(sum.source.terms().index())
          .setPublisher(names.ref(key.index.publisher()))
          .setUnit(Forward.Unit.valueOf(key.index.unit().name()));
      sum.addLots(row);
    }
    if (key.month != null) {
      row.setMonth(key.month.toString());
    }
    if (byPeer) {
      row.setCounterparty(names.ref(key.peer));
    }
    if (byIndex && byMonth && row.getContracts() > 0) {
      RowSum.addPrice(
          row,
          sum.hasForwards
              ? prices.computeIfAbsent(
                  sum.source.number(), _ -> RowSum.usualValue(sum.source, end.fixings))
              : Months.inAPortfolio(sum.source.terms().usual(), end.fixings));
    }
    return row.build();
  }

  private static Comparator<BookRow> order(Grouping grouping) {
    return switch (grouping) {
      case INDEX ->
          Comparator.comparing((BookRow row) -> IndexNames.key(row.getIndex()))
              .thenComparing(row -> row.getPublisher().getName())
              .thenComparing(BookRow::getUnit);
      case MONTH -> Comparator.comparing(BookRow::getMonth);
      case COUNTERPARTY -> Comparator.comparing(row -> row.getCounterparty().getName());
      default -> Comparator.comparing(BookRow::getBook);
    };
  }
}
