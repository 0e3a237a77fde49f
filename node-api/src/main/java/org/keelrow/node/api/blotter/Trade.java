package org.keelrow.node.api.blotter;

import java.math.BigDecimal;
import java.time.Year;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.keelrow.api.Maturity;
import org.keelrow.api.sheet.Lots;
import org.keelrow.api.sheet.Period;
import org.keelrow.api.v1.Forward;
import org.keelrow.node.api.common.TermsMapping;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.IndexNames;
import org.keelrow.protocol.rules.Labels;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.PricingDates;
import org.keelrow.rules.StripTerms;
import org.keelrow.rules.Waits;

/** A forward or a strip as one desk's blotter has it. The price is in cents a lot. */
public record Trade(
    int peer,
    boolean buying,
    String index,
    int publisher,
    Period period,
    long lots,
    LotUnit unit,
    long price,
    long ownCollateral,
    long theirCollateral)
    implements Writable {

  /** How a period's first month is stored: after the 12 months come 12 for each longer length. */
  private static final List<Integer> LENGTHS = List.of(1, 3, 12);

  /** A contract's terms as the given end would have entered them. */
  static Trade of(StripTerms strip, Side side, int peer) {
    ForwardTerms terms = strip.first();
    boolean buying = terms.buyer() == side;
    return new Trade(
        peer,
        buying,
        terms.index(),
        terms.publisher(),
        TermsMapping.periodOf(strip),
        terms.lots(),
        terms.unit(),
        terms.price(),
        buying ? terms.buyerCollateral() : terms.sellerCollateral(),
        buying ? terms.sellerCollateral() : terms.buyerCollateral());
  }

  static Trade read(In in) {
    return new Trade(
        in.id(),
        in.flag(),
        in.text(ForwardTerms.MAX_INDEX_BYTES),
        in.id(),
        readPeriod(in),
        in.count(),
        in.choice(LotUnit.values()),
        in.cents(),
        in.cents(),
        in.cents());
  }

  /** With this desk as the first end. Refuses what the rules would. */
  public StripTerms terms(long cutOff, long leaseBlocks, long blockMs) {
    return new StripTerms(
        firstMonth(cutOff, leaseBlocks), Maturity.laterCutOffs(period, cutOff, blockMs));
  }

  private ForwardTerms firstMonth(long cutOff, long leaseBlocks) {
    return new ForwardTerms(
        buying ? Side.FIRST : Side.SECOND,
        index,
        publisher,
        PricingDates.weekdaysOf(period.first()),
        cutOff,
        lots,
        unit,
        price,
        1,
        buying ? ownCollateral : theirCollateral,
        buying ? theirCollateral : ownCollateral,
        Waits.usual(cutOff, leaseBlocks));
  }

  /** With the sides swapped, as the counterparty would enter it. */
  Trade mirrored() {
    return new Trade(
        peer, !buying, index, publisher, period, lots, unit, price, theirCollateral, ownCollateral);
  }

  /** The trades that it undoes. A reversal may or may not swap the collateral with the side. */
  List<Trade> reversed() {
    return List.of(
        mirrored(),
        new Trade(
            peer,
            !buying,
            index,
            publisher,
            period,
            lots,
            unit,
            price,
            ownCollateral,
            theirCollateral));
  }

  /** Empty exactly when the two are the same trade. Both are from this desk's side. */
  List<String> differences(Trade offered, IntFunction<String> nameOf) {
    List<String> found = new ArrayList<>();
    for (Column column : columns(nameOf)) {
      String own = column.show.apply(this);
      String other = column.show.apply(offered);
      if (!(column.name.equals("index") ? IndexNames.match(own, other) : own.equals(other))) {
        found.add(column.name + " " + other + ", not " + own);
      }
    }
    return found;
  }

  /** Whether a desk would take the two for one trade, however the index is spelt. */
  boolean isSameAs(Trade other) {
    return withPlainIndex().differences(other.withPlainIndex(), String::valueOf).isEmpty();
  }

  private Trade withPlainIndex() {
    return new Trade(
        peer,
        buying,
        Labels.key(index),
        publisher,
        period,
        lots,
        unit,
        price,
        ownCollateral,
        theirCollateral);
  }

  @Override
  public void write(Out out) {
    out.count(peer).flag(buying).text(index).count(publisher);
    int month = period.first().getMonthValue() + 12 * LENGTHS.indexOf(period.months());
    out.count(period.first().getYear()).count(month).count(lots).choice(unit);
    out.count(price).count(ownCollateral).count(theirCollateral);
  }

  private static Period readPeriod(In in) {
    int year = (int) in.upTo(Year.MAX_VALUE);
    int month = (int) in.upTo(12L * LENGTHS.size());
    Malformed.unless(month > 0, "no such month");
    return new Period(YearMonth.of(year, (month - 1) % 12 + 1), LENGTHS.get((month - 1) / 12));
  }

  private record Column(String name, Function<Trade, String> show) {}

  private static List<Column> columns(IntFunction<String> nameOf) {
    return List.of(
        new Column("counterparty", trade -> nameOf.apply(trade.peer)),
        new Column("you as", trade -> trade.buying ? "the buyer" : "the seller"),
        new Column("index", Trade::index),
        new Column("publisher", trade -> nameOf.apply(trade.publisher)),
        new Column("month", trade -> trade.period.toString()),
        new Column(
            "lots",
            trade ->
                new Lots(trade.lots, Forward.Unit.valueOf(trade.unit.name()))
                    .size()
                    .toPlainString()),
        new Column("unit", trade -> trade.unit.word()),
        new Column(
            "price", trade -> dollars(trade.price * trade.unit.parts(), trade.unit.perLot())),
        new Column("own_collateral", trade -> dollars(trade.ownCollateral, 1)),
        new Column("their_collateral", trade -> dollars(trade.theirCollateral, 1)));
  }

  static String dollars(long cents, int units) {
    return "$" + BigDecimal.valueOf(cents, 2).divide(BigDecimal.valueOf(units)).toPlainString();
  }
}
