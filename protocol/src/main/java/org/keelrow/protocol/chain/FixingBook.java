package org.keelrow.protocol.chain;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.rules.Fixings;

/** Every revision of every fixing. One thread adds; any may read. */
public final class FixingBook implements Fixings {
  private record Series(int publisher, String index) {}

  private final Map<Series, NavigableMap<Integer, NavigableMap<Long, Status.Fixing>>> series =
      new ConcurrentHashMap<>();

  private final AtomicInteger size = new AtomicInteger();

  public void add(Status.Fixing fixing) {
    Status.Fixing known =
        series
            .computeIfAbsent(
                new Series(fixing.publisher(), fixing.index()), _ -> new ConcurrentSkipListMap<>())
            .computeIfAbsent(fixing.date(), _ -> new ConcurrentSkipListMap<>())
            .put(fixing.revision(), fixing);
    size.addAndGet(known == null ? 1 : 0);
  }

  /** How many revisions it has. */
  public int size() {
    return size.get();
  }

  /** The latest revision for a date that is in a block before the given height. */
  public Status.@Nullable Fixing before(int publisher, String index, int date, long height) {
    NavigableMap<Long, Status.Fixing> revisions = dates(publisher, index).get(date);
    if (revisions != null) {
      for (Status.Fixing fixing : revisions.descendingMap().values()) {
        if (fixing.height() < height) {
          return fixing;
        }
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
    var last = dates(publisher, index).lastEntry();
    return last == null
        ? OptionalLong.empty()
        : valueBefore(publisher, index, last.getKey(), Long.MAX_VALUE);
  }

  /** Every revision, in a fixed order. */
  public List<Status.Fixing> all() {
    return series.values().stream()
        .flatMap(dates -> dates.values().stream())
        .flatMap(revisions -> revisions.values().stream())
        .sorted(
            Comparator.comparingInt(Status.Fixing::publisher)
                .thenComparing(Status.Fixing::index)
                .thenComparingInt(Status.Fixing::date)
                .thenComparingLong(Status.Fixing::revision))
        .toList();
  }

  private NavigableMap<Integer, NavigableMap<Long, Status.Fixing>> dates(
      int publisher, String index) {
    return series.getOrDefault(new Series(publisher, index), Collections.emptyNavigableMap());
  }
}
