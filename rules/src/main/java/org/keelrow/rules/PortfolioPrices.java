package org.keelrow.rules;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.rules.Curves;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.Refusal;

/**
 * What a portfolio's months are worth, by a curve until they mature. Each answer for a height
 * depends only on the blocks before it. It remembers what it has read, so it serves no later height
 * than the fixings had reached.
 */
public final class PortfolioPrices {
  /** A lot's price counts up to this many cents, so that no sum can overflow. */
  static final long HIGHEST = 1L << 32;

  private static final int THOUSAND = 1000;

  /** A state's value for the first end, and the margin that each end needs beside it. */
  public record Worth(long value, long margin) {
    Amounts shortfalls(Amounts stakes) {
      return new Amounts(
          Math.max(0, margin - stakes.first() - value),
          Math.max(0, margin - stakes.second() + value));
    }
  }

  private record Final(long maturity, OptionalLong price) {}

  /** One month of one index. A state is followed through many curves, so each is looked up once. */
  private final class Month {
    final Lots.Slot slot;
    final long cutOff;
    final int parts;
    final NavigableMap<Long, Fixings.Revision> posted;
    @Nullable Final settled;

    Month(Lots.Slot slot) {
      Refusal.INVALID.unless(terms.has(slot), "the portfolio has no such index or month");
      PortfolioTerms.Index index = terms.indexes().get(slot.index());
      this.slot = slot;
      cutOff = terms.cutOff(slot.month());
      parts = index.unit().parts();
      posted =
          curves.prices(
              index.name(), index.unit().word(), terms.firstMonth().plusMonths(slot.month()));
    }

    boolean hasMatured(long height) {
      return height >= cutOff && height >= settled().maturity;
    }

    OptionalLong price(long curve, long height) {
      return hasMatured(height) ? settled().price : onCurve(curve);
    }

    Final settled() {
      if (settled == null) {
        Settlement settlement = terms.month(slot.index(), slot.month()).settlement(fixings);
        OptionalLong average = settlement.average(1);
        settled =
            new Final(
                settlement.maturity(),
                average.isPresent()
                    ? bounded(average.getAsLong())
                    : onCurve(curveBy(settlement.maturity())));
      }
      return settled;
    }

    OptionalLong onCurve(long curve) {
      Map.Entry<Long, Fixings.Revision> whole = posted.floorEntry(curve);
      return whole == null ? OptionalLong.empty() : bounded(whole.getValue().value() / parts);
    }
  }

  private final PortfolioTerms terms;
  private final Fixings fixings;
  private final Curves curves;
  private final Map<Lots.Slot, Month> months = new HashMap<>();
  private final Map<Lots.Slot, Long> published = new HashMap<>();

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
    return month(slot).hasMatured(height);
  }

  /** Its maturity if that has come by the height, and otherwise the next at which it could. */
  long maturity(Lots.Slot slot, long height) {
    Month month = month(slot);
    return height < month.cutOff
        ? month.cutOff
        : Math.min(month.settled().maturity, height + terms.correction());
  }

  /** A lot's final price if it has matured by the height, and otherwise its price on a curve. */
  public OptionalLong price(Lots.Slot slot, long curve, long height) {
    return month(slot).price(curve, height);
  }

  /**
   * The first seal from a height on whose own curve has the index, or else the largest long. Any of
   * the terms' months will do, since curves drop those that have ended or are far off.
   */
  long firstToPrice(int index, long from) {
    long before = curves.lastBefore(from);
    long first = Long.MAX_VALUE;
    for (int month = 0; month < terms.months(); month++) {
      if (month(new Lots.Slot(index, month)).posted.higherKey(before) instanceof Long posted) {
        first = Math.min(first, curves.firstFrom(posted));
      }
    }
    return first;
  }

  /** No honest end signs for a month with no price, so that counts as 0. */
  public Worth worth(PortfolioState state, long curve, long height) {
    return worth(state, curve, height, 0);
  }

  /**
   * How far each open month's price may move from a curve, either way, with neither end short. It
   * is rounded down to a thousandth, and is at most the whole price. It is empty for no lots.
   */
  public OptionalLong callMovePpm(PortfolioState state, long curve, long height) {
    IntPredicate calls =
        move ->
            worth(state, curve, height, move).shortfalls(state.stakes()).total() > 0
                || worth(state, curve, height, -move).shortfalls(state.stakes()).total() > 0;
    if (state.lots().bySlot().isEmpty()) {
      return OptionalLong.empty();
    }
    int safe = 0;
    for (int step = Integer.highestOneBit(THOUSAND); step > 0; step /= 2) {
      safe += safe + step <= THOUSAND && !calls.test(safe + step) ? step : 0;
    }
    return OptionalLong.of(safe * PortfolioTerms.MILLION / THOUSAND);
  }

  /**
   * A state's worth once each open month's price has moved by so many thousandths the first end's
   * way.
   */
  private Worth worth(PortfolioState state, long curve, long height, int move) {
    long value = state.cash();
    long[] bought = new long[terms.indexes().size()];
    long[] sold = new long[bought.length];
    for (Map.Entry<Lots.Slot, Long> held : state.lots().bySlot().entrySet()) {
      Month month = month(held.getKey());
      boolean isOpen = !month.hasMatured(height);
      long price = month.price(curve, height).orElse(0);
      long moved = isOpen ? price * move * Long.signum(held.getValue()) / THOUSAND : 0;
      long worth = held.getValue() * Math.min(price + moved, HIGHEST);
      value += worth;
      if (isOpen) {
        (worth > 0 ? bought : sold)[month.slot.index()] += Math.abs(worth);
      }
    }
    long margin = 0;
    for (int index = 0; index < bought.length; index++) {
      margin += times(Math.max(bought[index], sold[index]), terms.indexes().get(index).marginPpm());
    }
    return new Worth(
        Math.clamp(value, -In.MAX_CENTS, In.MAX_CENTS), Math.min(margin, In.MAX_CENTS));
  }

  /**
   * A lot's price as a desk's book has it, which follows a curve at once and not only when that
   * counts. Deals are weighed by it, and no margin or payout is.
   */
  long published(Lots.Slot slot) {
    return published.computeIfAbsent(slot, this::readPublished);
  }

  private long readPublished(Lots.Slot slot) {
    long height = fixings.height();
    OptionalLong expected =
        hasMatured(slot, height)
            ? OptionalLong.empty()
            : MonthValue.expected(terms.month(slot.index(), slot.month()), fixings).price();
    return Math.clamp(
        expected.orElseGet(() -> price(slot, curveBy(height), height).orElse(0)), 0, HIGHEST);
  }

  /**
   * A lot's price by one of the ways in which a forward is weighed. The margin's price stands in
   * for what that way lacks.
   */
  long by(Band.Middle way, Lots.Slot slot) {
    long height = fixings.height();
    long counted = price(slot, curveBy(height), height).orElseGet(() -> published(slot));
    if (hasMatured(slot, height)) {
      return counted;
    }
    ForwardTerms month = terms.month(slot.index(), slot.month(), counted);
    return Math.clamp(way.centre(month, counted, fixings).price(), 0, HIGHEST);
  }

  /** A state's value for the first end at the book's prices. */
  long publishedValue(PortfolioState state) {
    long value = state.cash();
    for (Map.Entry<Lots.Slot, Long> held : state.lots().bySlot().entrySet()) {
      value += held.getValue() * published(held.getKey());
    }
    return Math.clamp(value, -In.MAX_CENTS, In.MAX_CENTS);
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

  private Month month(Lots.Slot slot) {
    return months.computeIfAbsent(slot, Month::new);
  }

  private static OptionalLong bounded(long price) {
    return OptionalLong.of(Math.clamp(price, 0, HIGHEST));
  }
}
