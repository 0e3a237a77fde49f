package org.keelrow.drill.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.keelrow.drill.market.CurvePlan;
import org.keelrow.drill.market.Market;
import org.keelrow.protocol.rules.Curves;

/**
 * One of the publisher's curves, as the blocks have it.
 *
 * @param counts the block from which it counts, or the largest long if another followed it too soon
 * @param move which of the scenario's moves it is, from 0; or -1 if it moves no price
 * @param prices by index and month
 */
record SealedCurve(long seal, long counts, int move, List<List<Long>> prices) {
  /** Oldest first. The publisher must have stopped. */
  static List<SealedCurve> all(Market market, LedgerRecord ledger) {
    List<Long> seals = ledger.seals(market.roster().publisher());
    List<SealedCurve> curves = new ArrayList<>();
    int moves = 0;
    for (int n = 0; n < seals.size(); n++) {
      long seal = seals.get(n);
      long counts = seal + market.curves().correction();
      List<List<Long>> prices =
          IntStream.range(0, market.indexes().count())
              .mapToObj(index -> pricesOf(market, ledger, index, seal))
              .toList();
      boolean followed = n + 1 < seals.size() && seals.get(n + 1) < counts;
      boolean moved = n > 0 && !prices.equals(curves.getLast().prices);
      curves.add(
          new SealedCurve(seal, followed ? Long.MAX_VALUE : counts, moved ? moves++ : -1, prices));
    }
    return curves;
  }

  private static List<Long> pricesOf(Market market, LedgerRecord ledger, int index, long seal) {
    List<Integer> months =
        IntStream.range(0, CurvePlan.MONTHS)
            .mapToObj(month -> (int) CurvePlan.FIRST_MONTH.plusMonths(month).atDay(1).toEpochDay())
            .toList();
    String name = market.indexes().name(index) + Curves.FORWARD;
    return ledger.values(market.roster().publisher(), name, months, seal + 1);
  }
}
