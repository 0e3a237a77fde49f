package org.keelrow.node.api.results;

import java.time.YearMonth;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.rules.Curves;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.IndexNames;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.MonthValue;
import org.keelrow.rules.PublishedPrice;
import org.keelrow.rules.Waits;

/** The different months of a desk's contracts, so that each is valued once for each day. */
final class Months {
  /** An index as the rows of a report tell it apart. */
  record Index(String key, int publisher, LotUnit unit) {}

  /** Months with one source have one price until they mature. */
  record Source(int number, Index index, YearMonth month, ForwardTerms terms) {}

  /** Months that also mature alike. The terms are those of the first such contract. */
  record Month(int number, Source source, ForwardTerms terms) {}

  private record Timing(int source, long cutOff, @Nullable Waits waits) {}

  private final Map<PublishedPrice, Source> sources = new HashMap<>();
  private final Map<Timing, Month> months = new HashMap<>();

  Month of(ForwardTerms terms) {
    Source source = sources.computeIfAbsent(new PublishedPrice(terms), _ -> source(terms));
    return months.computeIfAbsent(
        new Timing(source.number, terms.cutOff(), terms.waits()),
        _ -> new Month(months.size(), source, terms));
  }

  private Source source(ForwardTerms terms) {
    LotUnit whole = terms.unit() == LotUnit.HALF_DAY ? LotUnit.DAY : terms.unit();
    Index index = new Index(IndexNames.key(terms.index()), terms.publisher(), whole);
    return new Source(sources.size(), index, terms.dates().month(), terms);
  }

  /**
   * Until a month has values, a portfolio's lots have the price that their margin goes by. That
   * never lapses, and a half day has no odd cent.
   */
  static MonthValue inAPortfolio(ForwardTerms month, Fixings fixings) {
    Curves curves = new Curves(fixings, month.publisher());
    if (curves.newest() instanceof Curves.Seal newest
        && curves.price(newest, month.index(), month.unit().word(), month.dates().month())
            instanceof Curves.Price price
        && !month.hasValues(fixings)) {
      return new MonthValue(
          MonthValue.Basis.CURVE,
          OptionalLong.of(price.value() / month.unit().parts()),
          OptionalInt.of(price.date()));
    }
    return MonthValue.expected(month, fixings);
  }

  /** Only for the months that are known by now. */
  Prices at(Fixings fixings) {
    return new Prices(fixings, sources.size(), months.size());
  }

  /** One day's values, each worked out when it is first wanted. */
  static final class Prices {
    final Fixings fixings;
    final long height;
    private final @Nullable MonthValue[] bySource;
    private final @Nullable MonthValue[] inPortfolios;
    private final @Nullable MonthValue[] byMonth;

    private Prices(Fixings fixings, int sources, int months) {
      this.fixings = fixings;
      height = fixings.height();
      bySource = new MonthValue[sources];
      inPortfolios = new MonthValue[sources];
      byMonth = new MonthValue[months];
    }

    MonthValue of(Month month) {
      MonthValue value = byMonth[month.number];
      if (value == null) {
        value =
            height < month.terms.cutOff() ? of(month.source) : MonthValue.of(month.terms, fixings);
        byMonth[month.number] = value;
      }
      return value;
    }

    MonthValue inAPortfolio(Source source) {
      MonthValue value = inPortfolios[source.number];
      if (value == null) {
        value = Months.inAPortfolio(source.terms, fixings);
        inPortfolios[source.number] = value;
      }
      return value;
    }

    private MonthValue of(Source source) {
      MonthValue value = bySource[source.number];
      if (value == null) {
        value = MonthValue.expected(source.terms, fixings);
        bySource[source.number] = value;
      }
      return value;
    }
  }
}
