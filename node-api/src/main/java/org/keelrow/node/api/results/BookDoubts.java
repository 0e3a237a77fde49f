package org.keelrow.node.api.results;

import org.keelrow.api.v1.Book;

/** Says why a book may be wrong. Every form of a report shows these words, and no others. */
final class BookDoubts {
  private BookDoubts() {}

  /**
   * @param after the last block before the range
   * @param closed the last block of the range's days that are over
   */
  static void addTo(
      Book.Builder book, TradeHistory history, long after, long closed, boolean clockWasWrong) {
    if (book.getResultUnknown()) {
      book.addDoubts("The result is not known, since some of the node's events cannot be read.");
    }
    if (book.getPortfoliosLeftOut() > 0) {
      book.addDoubts(
          "That leaves out %s; see 'keelrow portfolio show'."
              .formatted(count(book.getPortfoliosLeftOut(), "portfolio")));
    }
    int unclear = 0;
    int undecided = 0;
    for (Trade trade : history.trades()) {
      if (trade.unclearUntil > after && history.isBooked(trade)) {
        unclear++;
      } else if (trade.unbookedSince <= closed) {
        undecided++;
      }
    }
    book.setContractsInDoubt(unclear + undecided);
    if (unclear > 0) {
      book.addDoubts(
          "The figures may be wrong for %s that changed or ended since, before an upgrade was finished."
              .formatted(count(unclear, "contract")));
    }
    if (undecided > 0) {
      book.addDoubts(
          "The figures may still change for %s with an agreed step that is not complete here. Try again later."
              .formatted(count(undecided, "contract")));
    }
    if (clockWasWrong) {
      book.addDoubts(
          "The ledger's clock was put back around these days, so a trade may be on the wrong one.");
    }
  }

  private static String count(int count, String noun) {
    return count + " " + noun + (count == 1 ? "" : "s");
  }
}
