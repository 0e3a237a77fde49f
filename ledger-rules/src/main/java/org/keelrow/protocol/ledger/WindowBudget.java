package org.keelrow.protocol.ledger;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import org.keelrow.protocol.chain.Params;

/**
 * Promise 7: no block has more windows ending than it can answer.
 *
 * <p>A window costs its largest answer's bytes, and at least {@code PLACE / itemsPerTx}. The ledger
 * starts another transaction of answers only when one has {@code itemsPerTx} of them or more than
 * {@code PLACE} bytes. Either way it has used up at least {@code PLACE}, so windows that cost at
 * most {@code blockCap * PLACE} are answered in {@code blockCap} transactions, in any order.
 */
final class WindowBudget {
  /** The bytes of answers in one transaction, after its tag and their count. */
  static final int ANSWER_ROOM = Params.MAX_TX_BYTES - 4;

  /** The budget that one place in a block provides. */
  static final int PLACE = ANSWER_ROOM - AnswerSizes.LARGEST;

  static final long NO_ROOM = -1;

  private final Params params;
  private final long whole;

  private final Long2LongOpenHashMap bookedByEnd = new Long2LongOpenHashMap();

  WindowBudget(Params params) {
    this.params = params;
    whole = (long) params.blockCap() * PLACE;
  }

  int cost(int answerBytes) {
    return Math.max(answerBytes, Math.ceilDiv(PLACE, params.itemsPerTx()));
  }

  /** Where the window of a plan made at this height would end, or {@link #NO_ROOM}. */
  long endFor(Plan plan, long height) {
    long first = height + params.window();
    int cost = cost(plan.answerBytes());
    if (bookedByEnd.get(first) + cost <= whole) {
      return first;
    }
    // Booking ahead leaves a quarter of each block to the windows that cannot.
    long last =
        plan.mayEndLate() ? height + (long) Params.LONGEST_WINDOWS * params.window() : first;
    for (long end = first + 1; end <= last; end++) {
      if (bookedByEnd.get(end) + cost <= whole * 3 / 4) {
        return end;
      }
    }
    return NO_ROOM;
  }

  void book(long end, int answerBytes) {
    bookedByEnd.addTo(end, cost(answerBytes));
  }

  void release(long end, int answerBytes) {
    int cost = cost(answerBytes);
    if (bookedByEnd.addTo(end, -cost) == cost) {
      bookedByEnd.remove(end);
    }
  }
}
