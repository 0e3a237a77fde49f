package org.keelrow.protocol.chain;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.IndexNames;

/** Every revision of every fixing. One thread adds; any may read. */
public final class FixingBook implements Fixings {
  private record Name(int publisher, String text) {}

  /** Fixings by name, date and revision. */
  private static final class Shelf {
    final Map<Name, NavigableMap<Integer, NavigableMap<Long, Status.Fixing>>> byName =
        new ConcurrentHashMap<>();

    /** Returns whether it is new. */
    boolean add(String name, Status.Fixing fixing) {
      return byName
              .computeIfAbsent(
                  new Name(fixing.publisher(), name), _ -> new ConcurrentSkipListMap<>())
              .computeIfAbsent(fixing.date(), _ -> new ConcurrentSkipListMap<>())
              .put(fixing.revision(), fixing)
          == null;
    }

    NavigableMap<Integer, NavigableMap<Long, Status.Fixing>> dates(int publisher, String name) {
      return byName.getOrDefault(new Name(publisher, name), Collections.emptyNavigableMap());
    }

    NavigableMap<Long, Status.Fixing> revisions(int publisher, String name, int date) {
      return dates(publisher, name).getOrDefault(date, Collections.emptyNavigableMap());
    }

    long revision(int publisher, String name, int date) {
      var last = revisions(publisher, name, date).lastEntry();
      return last == null ? -1 : last.getKey();
    }
  }

  /** All of them, under their names as posted. */
  private final Shelf asSpelt = new Shelf();

  /** Those with a unit, and holidays, under the keys of their names. */
  private final Shelf byKey = new Shelf();

  /** For each publisher, the earliest fixing of each key and unit. */
  private final Map<Integer, NavigableMap<String, Status.Fixing>> firsts =
      new ConcurrentHashMap<>();

  private final AtomicInteger size = new AtomicInteger();
  private volatile long height;

  public void add(Status.Fixing fixing) {
    size.addAndGet(asSpelt.add(fixing.index(), fixing) ? 1 : 0);
    String key = IndexNames.key(fixing.index());
    if (!fixing.isBare()) {
      byKey.add(key, fixing);
    }
    if (!fixing.holiday()) {
      firsts
          .computeIfAbsent(fixing.publisher(), _ -> new ConcurrentSkipListMap<>())
          .merge(
              key + " " + fixing.unit(),
              fixing,
              (held, added) -> added.height() < held.height() ? added : held);
    }
  }

  /** How many revisions it has. */
  public int size() {
    return size.get();
  }

  /** Notes that a block has come. */
  public void reach(long block) {
    height = Math.max(height, block);
  }

  @Override
  public long height() {
    return height;
  }

  /** What a new posting's revision must exceed, which is -1 for a date that has none. */
  public long revision(int publisher, String index, int date) {
    return Math.max(
        asSpelt.revision(publisher, index, date),
        byKey.revision(publisher, IndexNames.key(index), date));
  }

  @Override
  public List<Posting> postings(int publisher, String index, String unit, int date) {
    List<Posting> postings = new ArrayList<>(1);
    for (Status.Fixing fixing : byKey.revisions(publisher, IndexNames.key(index), date).values()) {
      if (fixing.holiday()) {
        postings.add(new Posting(fixing.height(), OptionalLong.empty()));
      } else if (fixing.unit().equals(unit)) {
        postings.add(new Posting(fixing.height(), OptionalLong.of(fixing.value())));
      }
    }
    return postings;
  }

  @Override
  public Iterable<Integer> dates(int publisher, String index) {
    return byKey.dates(publisher, IndexNames.key(index)).descendingKeySet();
  }

  @Override
  public List<Series> series(int publisher) {
    return seriesOfAnyForm(publisher).stream().filter(series -> !series.unit().isEmpty()).toList();
  }

  /** Bare fixings give a series with an empty unit. */
  public List<Series> seriesOfAnyForm(int publisher) {
    return firsts.getOrDefault(publisher, Collections.emptyNavigableMap()).values().stream()
        .map(first -> new Series(first.index(), first.unit()))
        .toList();
  }

  /** Whether nothing later takes its place, for the contracts that read it. */
  public boolean isLatest(Status.Fixing fixing) {
    int publisher = fixing.publisher();
    var revisions =
        fixing.isBare()
            ? asSpelt.revisions(publisher, fixing.index(), fixing.date())
            : byKey.revisions(publisher, IndexNames.key(fixing.index()), fixing.date());
    return revisions.tailMap(fixing.revision(), false).values().stream()
        .noneMatch(
            later ->
                fixing.unit().isEmpty() || later.holiday() || later.unit().equals(fixing.unit()));
  }

  /** Each date's latest bare value, under exactly this name. */
  public NavigableMap<Integer, Long> bareValues(int publisher, String index) {
    NavigableMap<Integer, Long> values = new TreeMap<>();
    asSpelt.dates(publisher, index).values().stream()
        .map(revisions -> revisions.lastEntry())
        .filter(last -> last != null && last.getValue().isBare())
        .forEach(last -> values.put(last.getValue().date(), last.getValue().value()));
    return values;
  }

  /** The latest value for a date that is in a block before the given height. */
  public Status.@Nullable Fixing before(int publisher, String index, int date, long height) {
    for (Status.Fixing fixing : asSpelt.revisions(publisher, index, date).reversed().values()) {
      if (fixing.height() < height && !fixing.holiday()) {
        return fixing;
      }
    }
    return null;
  }

  @Override
  public OptionalLong valueBefore(int publisher, String index, int date, long height) {
    Status.Fixing fixing = before(publisher, index, date, height);
    return fixing == null ? OptionalLong.empty() : OptionalLong.of(fixing.value());
  }

  @Override
  public OptionalLong latest(int publisher, String index) {
    for (int date : asSpelt.dates(publisher, index).descendingKeySet()) {
      OptionalLong value = valueBefore(publisher, index, date, Long.MAX_VALUE);
      if (value.isPresent()) {
        return value;
      }
    }
    return OptionalLong.empty();
  }

  /** Every revision, in a fixed order. */
  public List<Status.Fixing> all() {
    return asSpelt.byName.values().stream()
        .flatMap(dates -> dates.values().stream())
        .flatMap(revisions -> revisions.values().stream())
        .sorted(
            Comparator.comparingInt(Status.Fixing::publisher)
                .thenComparing(Status.Fixing::index)
                .thenComparingInt(Status.Fixing::date)
                .thenComparingLong(Status.Fixing::revision))
        .toList();
  }
}
