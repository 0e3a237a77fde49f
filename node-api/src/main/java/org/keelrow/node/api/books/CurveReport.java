package org.keelrow.node.api.books;

import java.time.LocalDate;
import java.time.YearMonth;
import java.util.Set;
import java.util.TreeSet;
import org.keelrow.api.v1.Curve;
import org.keelrow.api.v1.CurveList;
import org.keelrow.api.v1.CurveQuery;
import org.keelrow.api.v1.Forward;
import org.keelrow.node.api.common.Inputs;
import org.keelrow.node.api.common.Names;
import org.keelrow.protocol.chain.FixingBook;
import org.keelrow.protocol.rules.Curves;
import org.keelrow.protocol.rules.Fixings.Series;
import org.keelrow.protocol.rules.IndexNames;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.Waits;

/** Publishers' sealed curves, which anyone may see. */
public record CurveReport(Names names, long leaseBlocks) {
  private static final int MOST_PRICES = 20_000;

  public CurveList of(CurveQuery query) {
    Integer only = names.optional("publisher", query.getPublisher());
    int date = query.getDate().isEmpty() ? Integer.MAX_VALUE : Inputs.date("date", query.getDate());
    FixingBook book = names.directory().fixings();
    CurveList.Builder list = CurveList.newBuilder();
    int prices = 0;
    for (int publisher : only == null ? book.publishers() : Set.of(only)) {
      Curves curves = new Curves(book, publisher);
      Curves.Seal seal = curves.latest(one -> one.date() <= date);
      for (Series series : book.curveSeries(publisher)) {
        if (seal != null
            && (query.getIndex().isEmpty() || IndexNames.match(query.getIndex(), series.index()))) {
          for (LotUnit unit : LotUnit.values()) {
            if (unit.parts() == 1 && unit.word().equals(series.unit())) {
              prices += add(list, curves, seal, series.index(), unit);
            }
          }
          Inputs.require(prices <= MOST_PRICES, "too many curves; name a publisher or an index");
        }
      }
    }
    return list.build();
  }

  /** Returns how many prices it has. */
  private int add(
      CurveList.Builder list, Curves curves, Curves.Seal seal, String index, LotUnit unit) {
    LocalDate date = LocalDate.ofEpochDay(seal.date());
    Curves.Seal counted = curves.counted(Waits.usual(1, leaseBlocks).correction());
    Curve.Builder curve =
        Curve.newBuilder()
            .setPublisher(names.ref(curves.publisher()))
            .setIndex(index)
            .setUnit(Forward.Unit.valueOf(unit.name()))
            .setDate(date.toString())
            .setHeight(seal.height())
            .setCounts(counted != null && counted.height() >= seal.height());
    TreeSet<YearMonth> months = new TreeSet<>();
    for (int first : curves.fixings().dates(curves.publisher(), index + Curves.FORWARD)) {
      months.add(YearMonth.from(LocalDate.ofEpochDay(first)));
    }
    for (YearMonth month : months.tailSet(YearMonth.from(date))) {
      if (curves.price(seal, index, unit.word(), month) instanceof Curves.Price price) {
        curve
            .addPricesBuilder()
            .setIndex(index)
            .setUnit(curve.getUnit())
            .setMonth(month.toString())
            .setPrice(price.value())
            .setDate(LocalDate.ofEpochDay(price.date()).toString());
      }
    }
    if (curve.getPricesCount() > 0) {
      list.addCurves(curve);
    }
    return curve.getPricesCount();
  }
}
