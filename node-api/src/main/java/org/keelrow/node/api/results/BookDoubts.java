package org.keelrow.node.api.results;

import org.keelrow.api.v1.Book;

/** Says why a book may be wrong. Every form of a report shows these words, and no others. */
final class BookDoubts {
  private final long after;
  private final long closed;
  private int unclear;
  private int undecided;

  /**
   * @param after the last block before the range
   * @param closed the last block of the range's days that are over
   */
  BookDoubts(long after, long closed) {
    this.after = after;
    this.closed = closed;
  }

  void add(Trade trade, boolean isBooked) {
    if (trade.unclearUntil > after && isBooked) {
      unclear++;
    } else if (trade.unbookedSince <= closed) {
      undecided++;
    }
  }

  void addTo(Book.Builder book, boolean clockWasWrong) {
    if (book.getResultUnknown()) {
      book.addDoubts("The result is not known, since some of the node's events cannot be read.");
    }
    if (book.getPortfoliosLeftOut() > 0) {
      book.addDoubts(
          "That leaves out %s; see 'keelrow portfolio show'."
              .formatted(count(book.getPortfoliosLeftOut(), "portfolio")));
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
