package org.keelrow.node.api.results;

import com.google.common.base.Suppliers;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.Map;
import org.keelrow.api.v1.Book;
import org.keelrow.api.v1.BookQuery.Grouping;
import org.keelrow.node.api.common.LedgerCalendar;
import org.keelrow.node.api.common.Names;
import org.keelrow.protocol.chain.FixingBook;
import org.keelrow.protocol.chain.FixingsOfDay;
import org.keelrow.protocol.crypto.Hash;

/** One report's rows, days and doubts. It takes its contracts one at a time, in any order. */
final class BookDraft {
  private static final int LABEL_BYTES = 88;

  final Book.Builder report = Book.newBuilder();

  private final BookQuestion question;
  private final LedgerCalendar days;
  private final FixingBook fixings;
  private final ReportRoom.Claim claim;
  private final long after;
  private final long last;
  private final BookSums sums;
  private final DailyResults daily;
  private final BookDoubts doubts;

  BookDraft(BookQuestion question, FixingBook fixings, ReportRoom.Claim claim) {
    this.question = question;
    this.fixings = fixings;
    this.claim = claim;
    days = question.days();
    after = days.endOf(question.from() - 1);
    last = days.endOf(question.to());
    sums =
        new BookSums(
            question.by(),
            Suppliers.memoize(this::labels),
            pricesOf(question.from() - 1),
            pricesOf(question.to()),
            claim);
    daily =
        new DailyResults(
            question.eachDay().mapToLong(days::endOf).toArray(),
            question.eachDay().mapToObj(this::pricesOf).toList());
    doubts = new BookDoubts(after, days.endOf(Math.min(question.to(), days.today() - 1)));
  }

  /**
   * @param isBooked whether it is a forward or a portfolio, or may be one
   */
  void add(Trade trade, boolean isBooked) {
    doubts.add(trade, isBooked);
    if (trade.isKnown()) {
      sums.add(trade, last);
      daily.add(trade);
    }
  }

  void add(PortfolioResults portfolio) {
    sums.add(portfolio, after, last);
    daily.add(portfolio);
  }

  Book.Builder finish(Names names) {
    report.setFrom(LocalDate.ofEpochDay(question.from()).toString());
    report.setTo(LocalDate.ofEpochDay(question.to()).toString());
    sums.addTo(report, names);
    doubts.addTo(report, days.isInDoubt(question.from(), question.to()));
    if (!report.getResultUnknown()) {
      daily.addTo(report, question.from());
    }
    return report;
  }

  private Map<Hash, String> labels() {
    Map<Hash, String> labels = new HashMap<>();
    if (question.by().contains(Grouping.BOOK)) {
      question
          .books()
          .accept(
              (contract, book) -> {
                claim.add(LABEL_BYTES);
                labels.put(contract, book.intern());
              });
    }
    return labels;
  }

  private Months.Prices pricesOf(int day) {
    return new Months.Prices(
        day < days.today() ? new FixingsOfDay(fixings, day, days.endOf(day)) : fixings, claim);
  }
}
