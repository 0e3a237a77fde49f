package org.keelrow.node.api.results;

import java.time.YearMonth;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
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

  private static final int TERMS_BYTES = 320;
  private static final int VALUE_BYTES = 80;

  private final ReportRoom.Kept size;
  private final Map<PublishedPrice, Source> sources = new HashMap<>();
  private final Map<Timing, Month> months = new HashMap<>();

  Months(ReportRoom.Kept size) {
    this.size = size;
  }

  Month of(ForwardTerms terms) {
    Source source = sources.computeIfAbsent(new PublishedPrice(terms), _ -> source(terms));
    return months.computeIfAbsent(
        new Timing(source.number, terms.cutOff(), terms.waits()),
        _ -> {
          size.add(TERMS_BYTES);
          return new Month(months.size(), source, terms);
        });
  }

  private Source source(ForwardTerms terms) {
    size.add(2 * TERMS_BYTES);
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

  /** One day's values, each worked out when it is first wanted. */
  static final class Prices {
    final Fixings fixings;
    final long height;
    private final ReportRoom.Claim claim;
    private final List<@Nullable MonthValue> bySource = new ArrayList<>();
    private final List<@Nullable MonthValue> inPortfolios = new ArrayList<>();
    private final List<@Nullable MonthValue> byMonth = new ArrayList<>();

    Prices(Fixings fixings, ReportRoom.Claim claim) {
      this.fixings = fixings;
      this.claim = claim;
      height = fixings.height();
    }

    MonthValue of(Month month) {
      if (height < month.terms.cutOff()) {
        Source source = month.source;
        return known(bySource, source.number) instanceof MonthValue value
            ? value
            : keep(bySource, source.number, MonthValue.expected(source.terms, fixings));
      }
      return known(byMonth, month.number) instanceof MonthValue value
          ? value
          : keep(byMonth, month.number, MonthValue.of(month.terms, fixings));
    }

    MonthValue inAPortfolio(Source source) {
      return known(inPortfolios, source.number) instanceof MonthValue value
          ? value
          : keep(inPortfolios, source.number, Months.inAPortfolio(source.terms, fixings));
    }

    private @Nullable MonthValue known(List<@Nullable MonthValue> values, int number) {
      while (values.size() <= number) {
        claim.add(Long.BYTES);
        values.add(null);
      }
      return values.get(number);
    }

    private MonthValue keep(List<@Nullable MonthValue> values, int number, MonthValue value) {
      claim.add(VALUE_BYTES);
      values.set(number, value);
      return value;
    }
  }
}
