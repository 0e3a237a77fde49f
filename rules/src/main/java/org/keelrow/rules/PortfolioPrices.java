package org.keelrow.rules;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.rules.Curves;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.Refusal;

/**
 * What a portfolio's months are worth, by a curve until they mature. Each answer for a height
 * depends only on the blocks before it. It remembers each month's maturity, so it is for one task.
 */
public final class PortfolioPrices {
  /** A lot's price counts up to this many cents, so that no sum can overflow. */
  static final long HIGHEST = 1L << 32;

  /** A state's value for the first end, and the margin that each end needs beside it. */
  public record Worth(long value, long margin) {
    Amounts shortfalls(Amounts stakes) {
      return new Amounts(
          Math.max(0, margin - stakes.first() - value),
          Math.max(0, margin - stakes.second() + value));
    }
  }

  private record Final(long maturity, OptionalLong price) {}

  private final PortfolioTerms terms;
  private final Fixings fixings;
  private final Curves curves;
  private final Map<Lots.Slot, Final> finals = new HashMap<>();

  public PortfolioPrices(PortfolioTerms terms, Fixings fixings) {
    this.terms = terms;
    this.fixings = fixings;
    curves = new Curves(fixings, terms.publisher());
  }

  /** The seal of the latest curve that counts by a height, or 0. */
  public long curveBy(long height) {
    return curves.counted(terms.correction(), height) instanceof Curves.Seal seal
        ? seal.height()
        : 0;
  }

  Curves curves() {
    return curves;
  }

  public boolean hasMatured(Lots.Slot slot, long height) {
    return height >= maturity(slot, height);
  }

  /** Its maturity if that has come by the height, and otherwise the next at which it could. */
  long maturity(Lots.Slot slot, long height) {
    long cutOff = terms.cutOff(slot.month());
    return height < cutOff ? cutOff : Math.min(finalOf(slot).maturity, height + terms.correction());
  }

  /** A lot's final price if it has matured by the height, and otherwise its price on a curve. */
  public OptionalLong price(Lots.Slot slot, long curve, long height) {
    return hasMatured(slot, height) ? finalOf(slot).price : onCurve(slot, curve);
  }

  /** No honest end signs for a month with no price, so that counts as 0. */
  public Worth worth(PortfolioState state, long curve, long height) {
    long value = state.cash();
    long[] bought = new long[terms.indexes().size()];
    long[] sold = new long[bought.length];
    for (Map.Entry<Lots.Slot, Long> held : state.lots().bySlot().entrySet()) {
      Lots.Slot slot = held.getKey();
      Refusal.INVALID.unless(terms.has(slot), "the state is of another portfolio");
      long worth = held.getValue() * price(slot, curve, height).orElse(0);
      value += worth;
      if (!hasMatured(slot, height)) {
        (worth > 0 ? bought : sold)[slot.index()] += Math.abs(worth);
      }
    }
    long margin = 0;
    for (int index = 0; index < bought.length; index++) {
      margin += times(Math.max(bought[index], sold[index]), terms.indexes().get(index).marginPpm());
    }
    return new Worth(
        Math.clamp(value, -In.MAX_CENTS, In.MAX_CENTS), Math.min(margin, In.MAX_CENTS));
  }

  /** What a margin step brings each end's stake plus its value to. */
  long target(long margin) {
    return Math.max(terms.leastStake(), times(margin, terms.cushionPpm()));
  }

  /** Rounds up. */
  private static long times(long cents, long ppm) {
    long million = PortfolioTerms.MILLION;
    return cents / million * ppm + Math.ceilDiv(cents % million * ppm, million);
  }

  private Final finalOf(Lots.Slot slot) {
    return finals.computeIfAbsent(
        slot,
        _ -> {
          Settlement settlement = terms.month(slot.index(), slot.month()).settlement(fixings);
          OptionalLong average = settlement.average(1);
          return new Final(
              settlement.maturity(),
              average.isPresent()
                  ? bounded(average.getAsLong())
                  : onCurve(slot, curveBy(settlement.maturity())));
        });
  }

  private OptionalLong onCurve(Lots.Slot slot, long curve) {
    PortfolioTerms.Index index = terms.indexes().get(slot.index());
    OptionalLong whole =
        curves.valueAt(
            curve, index.name(), index.unit().word(), terms.firstMonth().plusMonths(slot.month()));
    return whole.isEmpty() ? whole : bounded(whole.getAsLong() / index.unit().parts());
  }

  private static OptionalLong bounded(long price) {
    return OptionalLong.of(Math.clamp(price, 0, HIGHEST));
  }
}
