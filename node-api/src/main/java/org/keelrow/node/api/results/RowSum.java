package org.keelrow.node.api.results;

import java.math.BigInteger;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.BookRow;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.Leg;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.MonthValue;

/** The sums of one row of a report. A trade's lots come one after another. */
final class RowSum {
  /** Under this share of a collateral, no contract is low on it. */
  private static final long NEARLY_LOW_PPM = 740_000;

  /** Counts each trade once, however many of its months are in the row. */
  private static final class Count {
    int trades;
    @Nullable Trade last;

    void add(Trade trade) {
      trades += trade.equals(last) ? 0 : 1;
      last = trade;
    }
  }

  /** Half lots, and what they cost. That can pass a long, so its two halves are summed apart. */
  private static final class Size {
    long halves;
    long highCost;
    long lowCost;

    void add(long lots, LotUnit unit, long cost) {
      halves += 2 * lots / unit.parts();
      highCost += cost >>> Integer.SIZE;
      lowCost += Integer.toUnsignedLong((int) cost);
    }

    long average() {
      BigInteger cost =
          BigInteger.valueOf(highCost).shiftLeft(Integer.SIZE).add(BigInteger.valueOf(lowCost));
      return cost.shiftLeft(1).divide(BigInteger.valueOf(halves)).longValueExact();
    }
  }

  /** That with the index's least spelling, so that the trades' order does not matter. */
  Months.Source source;

  private final Size bought = new Size();
  private final Size sold = new Size();
  private final Count open = new Count();
  private final Count ended = new Count();
  private final Count lowOnOwn = new Count();
  private final Count lowOnTheirs = new Count();
  boolean hasForwards;
  private long unrealised;
  private long realised;
  private long inPortfolios;
  private long closed;
  private long before;
  private long own;
  private long theirs;
  private long nearestPpm;
  private @Nullable Trade nearest;

  RowSum(Months.Source source) {
    this.source = source;
  }

  void spell(Months.Source other) {
    if (other.number() != source.number()
        && other.terms().index().compareTo(source.terms().index()) < 0) {
      source = other;
    }
  }

  void addBefore(long gain) {
    before += gain;
  }

  void addClosed(Trade trade, long gain) {
    ended.add(trade);
    closed += gain;
  }

  void add(Trade trade, Lot lot, MonthValue value) {
    realised += lot.realised();
    if (lot.lots() == 0) {
      return;
    }
    own += lot.own();
    theirs += lot.theirs();
    if (value.basis() == MonthValue.Basis.FINAL) {
      // Its lots wait to be unwound or paid, but the market no longer moves them.
      realised += lot.gainAt(value);
      return;
    }
    open.add(trade);
    hasForwards = true;
    unrealised += lot.gainAt(value);
    long lots = Math.abs(lot.lots());
    (lot.lots() > 0 ? bought : sold).add(lots, lot.month().terms().unit(), lot.price() * lots);
    long used = lot.usedPpm(value);
    if (used > nearestPpm
        || (used == nearestPpm && nearest != null && trade.order < nearest.order)) {
      nearestPpm = used;
      nearest = trade;
    }
    if (used >= NEARLY_LOW_PPM) {
      Leg leg = lot.leg();
      if (leg.isPast(Side.FIRST, Leg.LOW, lot.priceAt(value))) {
        lowOnOwn.add(trade);
      } else if (leg.isPast(Side.SECOND, Leg.LOW, lot.priceAt(value))) {
        lowOnTheirs.add(trade);
      }
    }
  }

  void add(Trade portfolio, PortfolioResults.Month month) {
    realised += month.realised();
    inPortfolios += month.realised();
    if (month.lots() != 0) {
      open.add(portfolio);
      unrealised += month.unrealised();
      (month.lots() > 0 ? bought : sold)
          .add(Math.abs(month.lots()), month.source().terms().unit(), Math.abs(month.cost()));
    }
  }

  BookRow.Builder show(boolean withResult) {
    BookRow.Builder row =
        BookRow.newBuilder()
            .setContracts(open.trades)
            .setUnrealised(unrealised)
            .setRealised(realised)
            .setRealisedInPortfolios(inPortfolios)
            .setOwnCollateral(own)
            .setTheirCollateral(theirs)
            .setLowOnOwnCollateral(lowOnOwn.trades)
            .setLowOnTheirCollateral(lowOnTheirs.trades);
    if (withResult) {
      row.setContractsClosed(ended.trades)
          .setClosed(closed)
          .setBefore(before)
          .setResult(unrealised + realised + closed - before);
    }
    if (nearest != null) {
      row.setNearestCap(nearest.address.toString())
          .setNearestCapReference(nearest.reference)
          .setNearestCapPpm(nearestPpm);
    }
    return row;
  }

  /** Only the lots of one index can be added up. */
  void addLots(BookRow.Builder row) {
    row.setLotsBought(bought.halves / 2.0).setLotsSold(sold.halves / 2.0);
    if (bought.halves > 0) {
      row.setAverageBought(bought.average());
    }
    if (sold.halves > 0) {
      row.setAverageSold(sold.average());
    }
  }

  /** For one index and month. A contract with its own dates or step may be worth a little else. */
  static MonthValue usualValue(Months.Source source, Fixings fixings) {
    return MonthValue.expected(source.terms().usual(), fixings);
  }

  static void addPrice(BookRow.Builder row, MonthValue value) {
    value.price().ifPresent(row::setPrice);
    value.curveDate().ifPresent(date -> row.setCurveDate(LocalDate.ofEpochDay(date).toString()));
    row.setBasis(
        switch (value.basis()) {
          case NONE -> BookRow.Basis.NONE;
          case INDEX, FINAL -> BookRow.Basis.FIXINGS;
          case CURVE -> BookRow.Basis.CURVE;
        });
  }
}
