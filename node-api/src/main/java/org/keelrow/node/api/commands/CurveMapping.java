package org.keelrow.node.api.commands;

import java.time.Clock;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.sheet.Period;
import org.keelrow.api.v1.CurvePrice;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.PostCurve;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.node.api.common.Inputs;
import org.keelrow.node.api.common.TermsMapping;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Command.PostCurve.Price;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.rules.IndexNames;
import org.keelrow.rules.ForwardTerms;

/** Turns an exchange's months, quarters and years, which overlap, into one price for each month. */
final class CurveMapping {
  private static final int MOST_YEARS = 10;

  private final String index;
  private final String unit;
  private final Map<Period, Long> quotes = new HashMap<>();

  /** Whether a period's price is only for its months to come, as release 0.9.0 took it. */
  private final boolean asIn090;

  private CurveMapping(String index, String unit, boolean asIn090) {
    this.asIn090 = asIn090;
    this.index = index;
    this.unit = unit;
  }

  static Command.PostCurve read(PostCurve post, Clock clock) {
    return read(post, clock, false);
  }

  /** The form in which release 0.9.0 took this request, or null if it did not. */
  static Command.@Nullable PostCurve asTaken(Views saved, String requestId, PostCurve post) {
    try {
      return saved.knows(requestId)
              && read(post, Clock.systemUTC(), true) instanceof Command.PostCurve earlier
              && saved.outcome(requestId, Views.digestOf(earlier), Hash.ZERO) != null
          ? earlier
          : null;
    } catch (ApiError _) {
      return null;
    }
  }

  private static Command.PostCurve read(PostCurve post, Clock clock, boolean asIn090) {
    int date = Inputs.date("date", post.getDate());
    Inputs.range("the number of prices", post.getPricesCount(), 1, Command.PostCurve.MAX_PRICES);
    Map<String, CurveMapping> byIndex = new LinkedHashMap<>();
    for (CurvePrice price : post.getPricesList()) {
      String index = Inputs.text("index", price.getIndex(), ForwardTerms.MAX_INDEX_BYTES);
      Inputs.require(!IndexNames.key(index).isEmpty(), "index is required");
      Inputs.require(price.getUnit() != Forward.Unit.HALF_DAY, "post a price for the whole DAY");
      String unit = price.hasUnit() ? TermsMapping.unit(price.getUnit()).word() : "";
      byIndex
          .computeIfAbsent(IndexNames.key(index), _ -> new CurveMapping(index, unit, asIn090))
          .add(price, unit);
    }
    YearMonth first = YearMonth.from(LocalDate.ofEpochDay(date));
    List<Price> prices = new ArrayList<>();
    byIndex.values().forEach(one -> prices.addAll(one.monthsFrom(first)));
    Inputs.range("the number of months to come", prices.size(), 1, Command.PostCurve.MAX_PRICES);
    return new Command.PostCurve(
        date,
        prices,
        post.getConfirm(),
        (int) LocalDate.ofInstant(clock.instant(), ZoneOffset.UTC).toEpochDay());
  }

  private void add(CurvePrice price, String itsUnit) {
    Period period = Inputs.period(price.getMonth());
    long cents = Inputs.given("price", price.hasPrice(), price.getPrice());
    Inputs.require(itsUnit.equals(unit), index + " is priced in two units");
    Inputs.require(cents > 0, index + " has a price of 0 for " + period);
    Inputs.require(quotes.put(period, cents) == null, index + " has two prices for " + period);
  }

  private List<Price> monthsFrom(YearMonth first) {
    SortedMap<YearMonth, Long> months = new TreeMap<>();
    quotes.entrySet().stream()
        .sorted(Map.Entry.comparingByKey(Comparator.comparingInt(Period::months)))
        .forEach(quote -> spread(quote.getKey(), quote.getValue(), first, months));
    return months.tailMap(first).entrySet().stream()
        .map(month -> new Price(index, unit, month.getKey(), month.getValue()))
        .toList();
  }

  /**
   * A period's price is for all its months, also those that are over. Odd cents go to the first
   * months, so that a strip at the period's price gains nothing.
   */
  private void spread(Period period, long price, YearMonth first, Map<YearMonth, Long> months) {
    Inputs.require(
        isInUse(period, first) && period.all().getLast().getYear() <= first.getYear() + MOST_YEARS,
        "%s for %s is over, or over ten years away, on the curve's date".formatted(index, period));
    List<YearMonth> all =
        period.all().stream().filter(one -> !asIn090 || !one.isBefore(first)).toList();
    List<YearMonth> open = all.stream().filter(one -> !months.containsKey(one)).toList();
    if (!open.isEmpty() && open.getFirst().isBefore(first) && !open.getLast().isBefore(first)) {
      throw ApiError.invalid(
          "%s for %s takes in %s, which is over; give that month's settlement price too, or the other months in place of the period"
              .formatted(index, period, open.getFirst()));
    }
    long rest =
        price * all.size() - all.stream().mapToLong(month -> months.getOrDefault(month, 0L)).sum();
    for (int n = 0; n < open.size(); n++) {
      long share = Math.ceilDiv(rest, open.size() - n);
      Inputs.require(
          share > 0 && share <= In.MAX_CENTS,
          "the price of %s for %s does not fit those of its months".formatted(index, period));
      months.put(open.get(n), share);
      rest -= share;
    }
  }

  /**
   * An exchange lists a month until it has settled. An older one is a wrong year or date, unless it
   * is part of a period that is still listed.
   */
  private boolean isInUse(Period period, YearMonth first) {
    return !period.all().getLast().isBefore(first.minusMonths(1))
        || quotes.keySet().stream()
            .anyMatch(
                whole ->
                    !whole.all().getLast().isBefore(first.minusMonths(1))
                        && whole.all().containsAll(period.all()));
  }
}
