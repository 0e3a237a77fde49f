package org.keelrow.rules;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.rules.Margin;

/**
 * Follows one state of a portfolio through the curves after it, to its call and its maturity.
 * Nobody acts to start either, so nobody chooses the prices, and no claim or thaw restarts them.
 */
record MarginCalls(PortfolioTerms terms, PortfolioState state, PortfolioPrices prices) {
  Margin at(long height) {
    long end = endWithNoCall(height);
    // Nothing that follows its maturity bears on it.
    long now = Math.min(height, end);
    Margin.Call call = callBy(now);
    long closeOut =
        call == null || call.closingAt() == 0
            ? Long.MAX_VALUE
            : prices
                .curves()
                .firstToCount(repricedBy(call.closingAt(), now), terms.correction(), now);
    boolean closedOut = closeOut <= now;
    long pricedAt = closedOut ? closeOut : now;
    long curve = prices.curveBy(pricedAt);
    PortfolioPrices.Worth worth = prices.worth(state, curve, pricedAt);
    return new Margin(
        curve,
        worth.value(),
        worth.margin(),
        prices.target(worth.margin()),
        worth.shortfalls(state.stakes()),
        call,
        closedOut ? closeOut : end <= height ? end : Math.min(end, nextLook(call, height)),
        closedOut);
  }

  /** With no curves it ends as a strip does. It is past the height until that has come. */
  private long endWithNoCall(long height) {
    long end = state.since() + terms.life();
    for (Lots.Slot slot : state.lots().bySlot().keySet()) {
      end = Math.max(end, prices.maturity(slot, height));
    }
    return Math.min(end, terms.longStop());
  }

  private Margin.@Nullable Call callBy(long height) {
    long tooOld = state.since() + terms.life();
    long last = isCalledWithNoCurve() ? Math.min(height, tooOld) : height;
    long correction = terms.correction();
    for (long at = prices.curves().firstToCount(state.since() + 1, correction, last);
        at <= last;
        at = prices.curves().firstToCount(at, correction, last)) {
      Amounts shortfalls = prices.worth(state, at - correction, at).shortfalls(state.stakes());
      if (shortfalls.total() > 0 || at >= tooOld) {
        return call(at, shortfalls, height);
      }
    }
    return isCalledWithNoCurve() && tooOld <= height ? call(tooOld, Amounts.NONE, height) : null;
  }

  /** The first version calls an old state even if there is no curve at which to meet the call. */
  private boolean isCalledWithNoCurve() {
    return terms.version() == 1;
  }

  /**
   * The height by which each index that has lots has been priced anew since the closing began, so
   * that no end knew the price when it last chose. It is past the given one until that has come.
   * The first version takes any curve.
   */
  private long repricedBy(long closingAt, long height) {
    if (terms.version() == 1) {
      return closingAt;
    }
    Map<Integer, Long> priced = new HashMap<>();
    long all = closingAt;
    for (Lots.Slot slot : state.lots().bySlot().keySet()) {
      long seal =
          priced.computeIfAbsent(slot.index(), index -> prices.firstToPrice(index, closingAt));
      all = Math.max(all, Math.min(seal, prices.maturity(slot, height)));
    }
    return Math.min(all, closingAt + terms.patience());
  }

  private Margin.Call call(long at, Amounts shortfalls, long height) {
    long meetBy = at + terms.grace();
    long seal = prices.curves().firstFrom(meetBy);
    return new Margin.Call(at, shortfalls, meetBy, seal <= height ? seal : 0);
  }

  /** The next height at which a curve could count or the state grow too old, whatever is posted. */
  private long nextLook(Margin.@Nullable Call call, long height) {
    long correction = terms.correction();
    long fresh = prices.curves().firstFrom(height - correction + 1);
    long next = Math.min(fresh, height) + correction;
    return call == null && isCalledWithNoCurve()
        ? Math.min(next, state.since() + terms.life())
        : next;
  }
}
