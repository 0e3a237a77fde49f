package org.keelrow.drill.audit;

import java.time.YearMonth;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.Portfolio;
import org.keelrow.api.v1.Request;
import org.keelrow.drill.market.CurvePlan;
import org.keelrow.drill.market.Deal;
import org.keelrow.protocol.doc.Amounts;

/**
 * The sums of one portfolio, written again from docs/reference/portfolio.md. All are for the first
 * end.
 */
record PortfolioModel(CurvePlan plan, Deal deal) {
  /**
   * A trade that was asked for.
   *
   * @param endedAt the height at which the drill heard its outcome
   */
  record Trade(int month, int months, long lots, long price, boolean confirmed, long endedAt) {
    static Trade of(Request request, boolean confirmed, long endedAt) {
      Portfolio.Trade trade = request.getUpdate().getOperation().getPortfolio().getTrade();
      return new Trade(
          (int) CurvePlan.FIRST_MONTH.until(YearMonth.parse(trade.getMonth()), ChronoUnit.MONTHS),
          trade.getMonths(),
          trade.getBuyer() == End.FIRST ? trade.getLots() : -trade.getLots(),
          trade.getPrice(),
          confirmed,
          endedAt);
    }
  }

  /**
   * What some trades have left.
   *
   * @param lots by month
   * @param cash before any payment
   */
  record Book(List<Long> lots, long cash) {
    static final Book EMPTY = new Book(Collections.nCopies(CurvePlan.MONTHS, 0L), 0);

    static Book after(List<Trade> trades) {
      Book book = EMPTY;
      for (Trade trade : trades) {
        book = trade.confirmed ? book.plus(trade) : book;
      }
      return book;
    }

    static Book shownAs(Portfolio.State state) {
      List<Long> lots = new ArrayList<>(EMPTY.lots);
      state.getLotsList().forEach(month -> lots.set(month.getMonth(), month.getLots()));
      return new Book(lots, state.getCash() + state.getPaid());
    }

    Book plus(Trade trade) {
      List<Long> next = new ArrayList<>(lots);
      for (int month = trade.month; month < trade.month + trade.months; month++) {
        next.set(month, next.get(month) + trade.lots);
      }
      return new Book(next, cash - trade.lots * trade.months * trade.price);
    }
  }

  /**
   * A book at a curve.
   *
   * @param gain all that it has gained, whether or not that has been paid
   */
  record Worth(long gain, long margin, long target) {
    /** The stakes that bring both ends to their target. */
    Amounts restored(long paid) {
      return new Amounts(Math.max(0, target - (gain - paid)), Math.max(0, target + (gain - paid)));
    }

    boolean isShort(Amounts stakes, long paid) {
      return Math.min(stakes.first() + gain - paid, stakes.second() - gain + paid) < margin;
    }

    boolean isOffTarget(Amounts stakes, long paid) {
      long first = Math.abs(stakes.first() + gain - paid - target);
      long second = Math.abs(stakes.second() - gain + paid - target);
      return 6 * Math.max(first, second) >= target;
    }

    /** What ending the portfolio at this curve pays. */
    long payout(Amounts stakes, long paid) {
      return Math.clamp(gain - paid, -stakes.first(), stakes.second());
    }
  }

  Worth worth(Book book, SealedCurve curve) {
    long bought = 0;
    long sold = 0;
    for (int month = 0; month < CurvePlan.MONTHS; month++) {
      long worth = book.lots.get(month) * curve.prices().get(deal.index()).get(month);
      bought += Math.max(0, worth);
      sold += Math.max(0, -worth);
    }
    long margin = Math.ceilDiv(Math.max(bought, sold) * plan.marginPpm(), Arithmetic.MILLION);
    long target = Math.ceilDiv(margin * CurvePlan.CUSHION_PPM, Arithmetic.MILLION);
    return new Worth(book.cash + bought - sold, margin, Math.max(deal.firstStake(), target));
  }

  /** The curve that closes a state out, if its call was not met in time. */
  @Nullable SealedCurve closeOut(Portfolio.State state, List<SealedCurve> curves) {
    Book book = Book.shownAs(state);
    Amounts stakes = stakesOf(state);
    long call = state.getCurveHeight() + 30 * plan.day();
    for (SealedCurve curve : curves) {
      if (curve.seal() > state.getCurveHeight()
          && worth(book, curve).isShort(stakes, state.getPaid())) {
        call = Math.min(call, curve.counts());
      }
    }
    long meetBy = call + 2 * plan.day() / 3;
    return curves.stream()
        .filter(curve -> curve.seal() >= meetBy && curve.counts() < Long.MAX_VALUE)
        .findFirst()
        .orElse(null);
  }

  static Amounts stakesOf(Portfolio.State state) {
    return new Amounts(state.getStakes().getFirst(), state.getStakes().getSecond());
  }
}
