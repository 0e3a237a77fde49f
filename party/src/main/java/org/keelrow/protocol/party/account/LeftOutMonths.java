package org.keelrow.protocol.party.account;

import static java.util.stream.Collectors.groupingBy;

import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.FixingBook;
import org.keelrow.protocol.command.Command.PostCurve.Price;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.rules.Curves;
import org.keelrow.protocol.rules.Fixings.Posting;
import org.keelrow.protocol.rules.Fixings.Series;
import org.keelrow.protocol.rules.IndexNames;

/**
 * The months that a new curve leaves out. On the ledger each keeps its last price, and portfolios
 * pay on that. So this finds those for which that is not what the publisher can have meant.
 */
final class LeftOutMonths {
  private record Key(String index, String unit, YearMonth month) {
    static Key of(Price price) {
      return new Key(IndexNames.key(price.index()), price.unit(), price.month());
    }
  }

  /** A month's last price, with the height at which it was posted and its curve's date. */
  private record Standing(Price price, long height, int date) {}

  private final FixingBook fixings;
  private final Curves curves;
  private final int date;
  private final Map<Key, Price> given = new HashMap<>();
  private final Set<Series> indexes = new HashSet<>();
  private final List<Standing> standing = new ArrayList<>();

  LeftOutMonths(FixingBook fixings, int publisher, int date, List<Price> prices) {
    this.fixings = fixings;
    this.date = date;
    curves = new Curves(fixings, publisher);
    prices.forEach(price -> given.put(Key.of(price), price));
    given.keySet().forEach(key -> indexes.add(new Series(key.index, key.unit)));
    if (curves.newest() instanceof Curves.Seal last) {
      fixings.curveSeries(publisher).forEach(series -> read(series, last));
    }
  }

  private void read(Series series, Curves.Seal last) {
    for (int first : fixings.dates(curves.publisher(), series.index() + Curves.FORWARD)) {
      YearMonth month = monthOf(first);
      if (month.isBefore(monthOf(date).minusMonths(1))) {
        return;
      }
      if (curves.price(last, series.index(), series.unit(), month) instanceof Curves.Price its
          && curves.prices(series.index(), series.unit(), month).floorKey(last.height())
              instanceof Long height) {
        var price = new Price(series.index(), series.unit(), month, its.value());
        standing.add(new Standing(price, height, its.date()));
      }
    }
  }

  /**
   * New prices for the months that have begun, in the indexes that the curve has. Many files drop
   * such a month, and its margin would then miss the whole of a slow move.
   *
   * @param correction how long a value must stand. A price would outlast a slip in a newer one.
   */
  List<Price> restated(long correction) {
    List<Price> restated = new ArrayList<>();
    for (Standing old : standing) {
      Price price = old.price;
      if (old.date < date
          && isLeftOut(price)
          && hasIndexOf(price)
          && byItsValues(price, fixings.height() - correction, old.height - correction)
              instanceof Long value) {
        restated.add(new Price(price.index(), price.unit(), price.month(), value));
      }
    }
    return restated;
  }

  /**
   * The prices that would outlive their curve, which this one corrects before it counts. A file may
   * have only the rows that were wrong, or leave out a row that should never have been there, and
   * only its publisher knows which.
   */
  List<String> doubts(long correction, long valuesCorrection) {
    Curves.Seal counted = curves.counted(correction);
    Curves.Seal base = curves.latest(seal -> seal.date() < date || seal.equals(counted));
    return standing.stream()
        .filter(old -> base == null || old.height > base.height())
        .collect(groupingBy(old -> curves.firstFrom(old.height), TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .flatMap(curve -> outliving(curve, base).stream())
        .filter(old -> !isRestated(old, valuesCorrection))
        .map(old -> words(old, before(old.price, base)))
        .toList();
  }

  /** Whether it is what the values gave when it was posted, and none of them is revised since. */
  private boolean isRestated(Standing old, long correction) {
    return Long.valueOf(old.price.value())
        .equals(byItsValues(old.price, old.height - correction, Long.MIN_VALUE));
  }

  /** A curve that only adds other indexes or months to one of its date corrects nothing. */
  private List<Standing> outliving(List<Standing> curve, Curves.@Nullable Seal base) {
    List<Price> prices = curve.stream().map(Standing::price).toList();
    if (prices.stream().noneMatch(this::hasIndexOf) && !isRenamed(prices, base)) {
      return List.of();
    }
    boolean overlaps = !prices.stream().allMatch(this::isLeftOut);
    return curve.stream()
        .filter(old -> isLeftOut(old.price))
        .filter(
            old ->
                before(old.price, base) instanceof Long was ? was != old.price.value() : overlaps)
        .toList()
        .reversed();
  }

  /** Whether a curve is more like the new one, under another name, than like its own index. */
  private boolean isRenamed(List<Price> curve, Curves.@Nullable Seal base) {
    Map<YearMonth, List<Price>> byMonth = given.values().stream().collect(groupingBy(Price::month));
    long fromItsOwn = 0;
    long fromTheNew = 0;
    for (Price price : curve) {
      OptionalLong nearest =
          byMonth.getOrDefault(price.month(), List.of()).stream()
              .mapToLong(other -> Math.abs(other.value() - price.value()))
              .min();
      if (nearest.isPresent() && before(price, base) instanceof Long was) {
        fromItsOwn += Math.abs(was - price.value());
        fromTheNew += nearest.getAsLong();
      }
    }
    return fromTheNew < fromItsOwn;
  }

  private @Nullable Long before(Price price, Curves.@Nullable Seal base) {
    return base != null
            && curves.price(base, price.index(), price.unit(), price.month())
                instanceof Curves.Price was
        ? was.value()
        : null;
  }

  /** The price that it replaced may be a slip too, so the one before all corrections is named. */
  private String words(Standing old, @Nullable Long before) {
    Price price = old.price;
    Long replaced = before(price, curves.latest(seal -> seal.height() < old.height));
    String back =
        Stream.of(replaced, before)
            .filter(was -> was != null && was != price.value())
            .distinct()
            .map(Amounts::dollars)
            .collect(Collectors.joining(", or to the earlier "));
    return "%s for %s would stay at %s a lot, as in the curve that this corrects, unless a row %s"
        .formatted(
            price.index(),
            price.month(),
            Amounts.dollars(price.value()),
            back.isEmpty() ? "gives another price" : "puts it back to " + back);
  }

  /**
   * The average of a month's weekdays by the values that were posted by a height, with the latest
   * for each that has none. One that has been revised since is left out, though it counts until its
   * revision does. Null unless one of them was posted after the other height.
   */
  private @Nullable Long byItsValues(Price price, long by, long after) {
    YearMonth month = price.month();
    long sum = 0;
    int days = 0;
    int missing = 0;
    long latest = 0;
    boolean isNews = false;
    for (LocalDate day : month.atDay(1).datesUntil(month.plusMonths(1).atDay(1)).toList()) {
      if (day.getDayOfWeek().compareTo(DayOfWeek.FRIDAY) > 0) {
        continue;
      }
      List<Posting> postings =
          fixings.postings(curves.publisher(), price.index(), price.unit(), (int) day.toEpochDay());
      Posting last = day.toEpochDay() > date || postings.isEmpty() ? null : postings.getLast();
      if (last == null || last.height() > by) {
        missing++;
      } else if (last.value().isPresent()) {
        latest = last.value().getAsLong();
        sum += latest;
        days++;
        isNews |= last.height() > after;
      }
    }
    return isNews ? Math.max(1, (sum + missing * latest) / (days + missing)) : null;
  }

  private boolean isLeftOut(Price price) {
    return !given.containsKey(Key.of(price));
  }

  private boolean hasIndexOf(Price price) {
    return indexes.contains(new Series(IndexNames.key(price.index()), price.unit()));
  }

  private static YearMonth monthOf(int date) {
    return YearMonth.from(LocalDate.ofEpochDay(date));
  }
}
