package org.keelrow.protocol.party.account;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.stream.Collectors;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.FixingBook;
import org.keelrow.protocol.command.Command.CheckFixings;
import org.keelrow.protocol.command.Command.PostFixings;
import org.keelrow.protocol.command.Command.PostFixings.Value;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.rules.Fixings.Series;
import org.keelrow.protocol.rules.IndexNames;
import org.keelrow.protocol.rules.Labels;
import org.keelrow.protocol.rules.Refusal;

/** Looks for a publisher's slips, in values that it is about to post. */
final class FixingPosts {
  /** A value more than this many times its neighbour, or less than that part of it, is a jump. */
  private static final int JUMP = 2;

  private static final int DOUBTS_SHOWN = 3;

  private final FixingBook fixings;
  private final int publisher;

  /** What is posted, or earlier in the request, by the letters and digits of its name. */
  private final Map<String, List<Series>> known = new HashMap<>();

  /** The names that the ledger has, by the same key. */
  private final Map<String, List<String>> posted = new HashMap<>();

  private final Map<Series, NavigableMap<Integer, Long>> levels = new HashMap<>();
  private final Set<String> doubts = new LinkedHashSet<>();

  FixingPosts(FixingBook fixings, int publisher) {
    this.fixings = fixings;
    this.publisher = publisher;
    for (Series series : fixings.seriesOfAnyForm(publisher)) {
      alike(series.index()).add(series);
      posted
          .computeIfAbsent(CheckFixings.keyOf(series.index()), _ -> new ArrayList<>())
          .add(series.index());
    }
    // Until an index has a value, its curves say how it is spelt and what a lot is.
    fixings.curveSeries(publisher).stream()
        .filter(series -> alike(series.index()).isEmpty())
        .toList()
        .forEach(series -> alike(series.index()).add(series));
  }

  /** The values, each with its unit. Refuses any that looks like a slip and is not confirmed. */
  static List<Value> checked(Directory directory, int publisher, PostFixings post) {
    FixingPosts posts = new FixingPosts(directory.fixings(), publisher);
    List<Value> values =
        post.values().stream()
            .map(directory.edition().isFirst() ? FixingPosts::bare : posts::withUnit)
            .toList();
    if (!post.confirmed()) {
      values.stream()
          .sorted(Comparator.comparingInt(Value::date))
          .forEach(value -> posts.look(value, post.today()));
      refuse(posts.doubts);
    }
    Map<String, List<String>> forms = new HashMap<>();
    return values.stream()
        .flatMap(
            value ->
                forms.computeIfAbsent(value.index(), posts::formsOf).stream()
                    .map(
                        name ->
                            new Value(
                                name, value.date(), value.value(), value.unit(), value.holiday())))
        .toList();
  }

  /**
   * The ledger tells apart the ways to write an accent, so a value goes under each in which its
   * index is posted. A new index is also posted with each accent as part of its letter, as a
   * forward that opened before it has that. An old one gets no such twin, which would lack earlier
   * dates.
   */
  List<String> formsOf(String index) {
    String composed = Labels.key(index);
    List<String> others =
        posted.getOrDefault(CheckFixings.keyOf(index), List.of()).stream()
            .filter(name -> IndexNames.match(Labels.key(name), composed))
            .toList();
    Map<String, String> byKey = new LinkedHashMap<>();
    byKey.put(IndexNames.key(index), index);
    others.forEach(name -> byKey.putIfAbsent(IndexNames.key(name), name));
    if (others.isEmpty() && composed.getBytes(UTF_8).length <= index.getBytes(UTF_8).length) {
      byKey.putIfAbsent(IndexNames.key(composed), composed);
    }
    return List.copyOf(byKey.values());
  }

  /** The first edition has only {@code forward.1}, which reads no unit. */
  private static Value bare(Value value) {
    Refusal.INVALID.unless(
        !value.holiday(), "the ledger takes no holiday until its operator upgrades it");
    return new Value(value.index(), value.date(), value.value(), "", false);
  }

  private Value withUnit(Value value) {
    if (value.holiday() || !value.unit().isEmpty()) {
      return value;
    }
    return new Value(value.index(), value.date(), value.value(), unitOf(value.index()), false);
  }

  /** A tonne's price taken for a day's would be out by a thousand, so no unit is assumed. */
  String unitOf(String index) {
    List<Series> posted = named(index);
    Refusal.INVALID.unless(
        posted.size() == 1,
        index + " needs a unit; it may be left out once the index is posted in just one");
    return posted.getFirst().unit();
  }

  private void look(Value value, int today) {
    String index = value.index();
    List<Series> alike = alike(index);
    List<Series> named = named(index);
    if (!alike.isEmpty() && alike.stream().noneMatch(series -> series.index().equals(index))) {
      doubts.add("\"%s\" is a new spelling of \"%s\"".formatted(index, alike.getFirst().index()));
    }
    if (value.holiday()) {
      return;
    }
    if (value.date() > today) {
      doubts.add(index + " for " + LocalDate.ofEpochDay(value.date()) + " is in the future");
    }
    Series series = new Series(index, value.unit());
    if (named.isEmpty()) {
      if (!alike.contains(series)) {
        alike.add(series);
      }
    } else if (named.stream().noneMatch(posted -> posted.unit().equals(value.unit()))) {
      doubts.add(
          "%s is posted by the %s, not by the %s"
              .formatted(index, named.getFirst().unit(), value.unit()));
    }
    lookForJump(value, levels.computeIfAbsent(series, this::posted));
  }

  /** Its own date comes last, so that putting a slip right is not itself a jump. */
  private void lookForJump(Value value, NavigableMap<Integer, Long> level) {
    Map.Entry<Integer, Long> near = level.lowerEntry(value.date());
    near = near == null ? level.higherEntry(value.date()) : near;
    near = near == null ? level.firstEntry() : near;
    if (near != null && isJump(value.value(), near.getValue())) {
      doubts.add(
          "%s for %s is %s a lot, but %s for %s"
              .formatted(
                  value.index(),
                  LocalDate.ofEpochDay(value.date()),
                  Amounts.dollars(value.value()),
                  Amounts.dollars(near.getValue()),
                  LocalDate.ofEpochDay(near.getKey())));
    } else {
      level.put(value.date(), value.value());
    }
  }

  /** The latest value for each date. */
  NavigableMap<Integer, Long> posted(Series series) {
    NavigableMap<Integer, Long> level = fixings.bareValues(publisher, series.index());
    for (int date : fixings.dates(publisher, series.index())) {
      var postings = fixings.postings(publisher, series.index(), series.unit(), date);
      if (!postings.isEmpty()) {
        postings.getLast().value().ifPresent(value -> level.put(date, value));
      }
    }
    return level;
  }

  static boolean isJump(long one, long other) {
    return Math.max(one, other) > JUMP * Math.min(one, other);
  }

  static void refuse(Set<String> doubts) {
    int more = doubts.size() - DOUBTS_SHOWN;
    Refusal.INVALID.unless(
        doubts.isEmpty(),
        doubts.stream().limit(DOUBTS_SHOWN).collect(Collectors.joining("; "))
            + (more > 0 ? "; and " + more + " more like these" : "")
            + ". If that is right, confirm it (--confirm on the command line)");
  }

  /** The index in each of its units. */
  private List<Series> named(String index) {
    return alike(index).stream()
        .filter(series -> !series.unit().isEmpty() && IndexNames.match(series.index(), index))
        .toList();
  }

  private List<Series> alike(String index) {
    return known.computeIfAbsent(CheckFixings.keyOf(index), _ -> new ArrayList<>());
  }
}
