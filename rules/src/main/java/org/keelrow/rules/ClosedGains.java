package org.keelrow.rules;

import java.util.List;
import java.util.stream.LongStream;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.Fixings;

/** Shares a closed contract's whole gain among its months. */
public final class ClosedGains {
  private ClosedGains() {}

  /**
   * Each month keeps what was final for it when the contract closed, and the rest goes by the lots
   * that were still open.
   *
   * @param gain that of this end
   */
  public static long[] byMonth(
      StripTerms terms, StripState state, Side end, long gain, Fixings fixings, long closedAt) {
    if (!terms.isStrip()) {
      return new long[] {gain};
    }
    List<StripState.Holding> months = state.holdings(terms);
    long[] gains = new long[months.size()];
    long[] open = new long[months.size()];
    for (int n = 0; n < gains.length; n++) {
      StripState.Holding month = months.get(n);
      boolean matured = closedAt >= month.terms().maturity(fixings, closedAt);
      long price = month.terms().price();
      long buyers =
          month.buyerGainAt(matured ? month.terms().settlementPrice(fixings).orElse(price) : price);
      gains[n] = end == terms.first().buyer() ? buyers : -buyers;
      open[n] = matured ? 0 : month.lots();
    }
    long rest = gain - LongStream.of(gains).sum();
    long lots = LongStream.of(open).sum();
    for (int n = 0; n < gains.length; n++) {
      long share = open[n] == lots ? rest : rest / lots * open[n];
      rest -= share;
      lots -= open[n];
      gains[n] += share;
    }
    return gains;
  }
}
