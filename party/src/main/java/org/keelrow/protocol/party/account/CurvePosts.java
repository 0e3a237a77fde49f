package org.keelrow.protocol.party.account;

import java.time.Duration;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.FixingBook;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Item.PostFixing;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.Command.PostCurve;
import org.keelrow.protocol.command.Command.PostCurve.Price;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.rules.Curves;
import org.keelrow.protocol.rules.Fixings.Series;
import org.keelrow.protocol.rules.IndexNames;
import org.keelrow.protocol.rules.Refusal;

/** Checks a curve that its publisher is about to post, and makes its prices and then its seal. */
final class CurvePosts {
  /** As in a forward's usual terms. */
  private static final int CORRECTIONS_IN_A_LEASE = 12;

  private static final long FOUR_HOURS_MS = Duration.ofHours(4).toMillis();

  private final FixingBook fixings;
  private final int publisher;
  private final PostCurve post;
  private final FixingPosts names;
  private final List<Price> prices;
  private final Curves curves;
  private final Curves.@Nullable Seal last;

  CurvePosts(FixingBook fixings, int publisher, PostCurve post) {
    this.fixings = fixings;
    this.publisher = publisher;
    this.post = post;
    curves = new Curves(fixings, publisher);
    last = curves.newest();
    names = new FixingPosts(fixings, publisher);
    prices = post.prices().stream().map(this::withUnit).toList();
  }

  private Price withUnit(Price price) {
    return price.unit().isEmpty()
        ? new Price(price.index(), names.unitOf(price.index()), price.month(), price.value())
        : price;
  }

  /** A curve that only repeats the last is that one's seal alone, which the ledger has already. */
  static List<Item> items(Directory directory, Params params, int publisher, PostCurve post) {
    Refusal.WRONG_STATE.unless(
        !directory.edition().isFirst(), "the ledger takes no curve until its operator upgrades it");
    return new CurvePosts(directory.fixings(), publisher, post).items(params);
  }

  static boolean isSeal(Item item) {
    return item instanceof PostFixing fixing && fixing.unit().equals(Curves.SEAL_UNIT);
  }

  /** Transactions land in any order, so a seal is sent only once nothing else of it is left. */
  static List<Item> due(List<Item> left) {
    return left.size() > 1 && isSeal(left.getLast()) ? left.subList(0, left.size() - 1) : left;
  }

  List<Item> items(Params params) {
    Refusal.INVALID.unless(
        post.date() <= post.today(), "the curve's date is in the future, by UTC");
    long sealed = fixings.revision(publisher, Curves.SEAL, Curves.SEAL_DATE);
    if (last != null && post.date() < last.date()) {
      throw Refusal.INVALID.because(
          "the curve of %s is posted, so one of an earlier date cannot follow it; to correct its prices, post them under that date"
              .formatted(LocalDate.ofEpochDay(last.date())));
    }
    var leftOut = new LeftOutMonths(fixings, publisher, post.date(), prices);
    boolean repeats = prices.stream().allMatch(this::isPosted);
    long correction = params.lease() / CORRECTIONS_IN_A_LEASE;
    if (!post.confirmed()) {
      Set<String> doubts = repeats ? new LinkedHashSet<>() : doubts();
      // A usual portfolio waits four hours for a curve, even on a network with short leases.
      doubts.addAll(
          leftOut.doubts(Math.max(correction, FOUR_HOURS_MS / params.blockMs()), correction));
      FixingPosts.refuse(doubts);
    }
    if (repeats) {
      return List.of(seal(sealed));
    }
    // An unchanged price is posted too, since its date says which index values it allows for.
    List<Item> items = new ArrayList<>();
    for (Price price :
        Stream.concat(prices.stream(), leftOut.restated(correction).stream()).toList()) {
      int date = Curves.dateOf(price.month());
      for (String index : names.formsOf(price.index())) {
        String name = index + Curves.FORWARD;
        long revision = fixings.revision(publisher, name, date) + 1;
        items.add(
            new PostFixing(
                name, date, revision, price.value(), price.unit() + Curves.FORWARD, false));
      }
    }
    items.add(seal(sealed + 1));
    return items;
  }

  private PostFixing seal(long revision) {
    return new PostFixing(
        Curves.SEAL, Curves.SEAL_DATE, revision, post.date(), Curves.SEAL_UNIT, false);
  }

  private boolean isPosted(Price price) {
    return new Curves.Price(price.value(), post.date()).equals(priceIn(last, price));
  }

  private Curves.@Nullable Price priceIn(Curves.@Nullable Seal curve, Price price) {
    return curve == null ? null : curves.price(curve, price.index(), price.unit(), price.month());
  }

  /**
   * A price is weighed against the curve of an earlier date, so that putting a slip right is no
   * jump. One that is new is weighed against the month before it, or failing that against the
   * index.
   */
  private Set<String> doubts() {
    Set<String> doubts = new LinkedHashSet<>();
    List<Series> indexes =
        Stream.concat(fixings.series(publisher).stream(), fixings.curveSeries(publisher).stream())
            .toList();
    Curves.Seal earlier = curves.latest(seal -> seal.date() < post.date());
    Map<String, Price> nearer = new HashMap<>();
    for (Price price : prices) {
      doubts.add(doubtOfName(price, indexes));
      Price neighbour = monthBefore(price, nearer.put(IndexNames.key(price.index()), price));
      if (priceIn(earlier, price) instanceof Curves.Price before) {
        doubts.add(jump(price, before.value(), "on " + LocalDate.ofEpochDay(before.date())));
      } else if (neighbour != null && !isPosted(price)) {
        doubts.add(jump(price, neighbour.value(), "for " + neighbour.month()));
      } else if (!isPosted(price)) {
        doubts.add(jumpFromTheIndex(price));
      }
    }
    doubts.remove("");
    return doubts;
  }

  private String jumpFromTheIndex(Price price) {
    NavigableMap<Integer, Long> values = names.posted(new Series(price.index(), price.unit()));
    Map.Entry<Integer, Long> near = values.floorEntry(post.date());
    near = near == null ? values.firstEntry() : near;
    return near == null
        ? ""
        : jump(
            price, near.getValue(), "on " + LocalDate.ofEpochDay(near.getKey()) + " by the index");
  }

  /** The request may leave that month out, since the last curve has it. */
  private @Nullable Price monthBefore(Price price, @Nullable Price given) {
    YearMonth month = price.month().minusMonths(1);
    if (last != null
        && (given == null || given.month().isBefore(month))
        && curves.price(last, price.index(), price.unit(), month) instanceof Curves.Price posted) {
      return new Price(price.index(), price.unit(), month, posted.value());
    }
    return given;
  }

  private String doubtOfName(Price price, List<Series> indexes) {
    List<String> units =
        indexes.stream()
            .filter(series -> IndexNames.match(series.index(), price.index()))
            .map(Series::unit)
            .toList();
    if (indexes.isEmpty() || units.contains(price.unit())) {
      return "";
    }
    return units.isEmpty()
        ? "no index called \"%s\" is posted".formatted(price.index())
        : "%s is posted by the %s, not by the %s"
            .formatted(price.index(), units.getFirst(), price.unit());
  }

  private static String jump(Price price, long other, String when) {
    return FixingPosts.isJump(price.value(), other)
        ? "%s for %s is %s a lot, but %s %s"
            .formatted(
                price.index(),
                price.month(),
                Amounts.dollars(price.value()),
                Amounts.dollars(other),
                when)
        : "";
  }
}
