package org.keelrow.protocol.chain;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.rules.Curves;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.IndexNames;

/**
 * Every revision of every fixing. One thread adds; any may read. Indexing one takes up to a
 * kilobyte, so a node's book leaves a publisher's encoded until somebody asks about that publisher.
 */
public final class FixingBook implements Fixings {
  private record Name(int publisher, String text) {}

  private record Line(int publisher, String key, String unit, int date) {}

  /** Fixings by name, date and revision. */
  private final class Shelf {
    final NavigableMap<Name, NavigableMap<Integer, NavigableMap<Long, Status.Fixing>>> byName =
        new ConcurrentSkipListMap<>(
            Comparator.comparingInt(Name::publisher).thenComparing(Name::text));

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
      unpack(publisher);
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

  /** Curves' prices and seals, by height. */
  private final Map<Line, NavigableMap<Long, Revision>> ofCurves = new ConcurrentHashMap<>();

  /** For each publisher, the earliest fixing of each key and unit. */
  private final Map<Integer, NavigableMap<String, Status.Fixing>> firsts =
      new ConcurrentHashMap<>();

  private final AtomicInteger size = new AtomicInteger();
  private volatile long height;

  /** The fixings of publishers that nobody has asked about. Guarded by this. */
  private final Map<Integer, Out> packed = new HashMap<>();

  private final Set<Integer> unpacked = ConcurrentHashMap.newKeySet();
  private final NavigableSet<Integer> publishers = new ConcurrentSkipListSet<>();
  private final boolean packs;
  private final PublishedPrices prices = new PublishedPrices(this);

  public FixingBook() {
    this(false);
  }

  /**
   * @param packs whether to index on demand; it must then be given whole blocks, in order
   */
  FixingBook(boolean packs) {
    this.packs = packs;
  }

  public synchronized void add(Status.Fixing fixing) {
    publishers.add(fixing.publisher());
    if (!packs || unpacked.contains(fixing.publisher())) {
      size.addAndGet(index(fixing) ? 1 : 0);
    } else if (fixing.height() > height) { // A snapshot repeats the earlier ones.
      packed.computeIfAbsent(fixing.publisher(), _ -> new Out()).put(fixing);
      size.incrementAndGet();
    }
  }

  /** The room taken by the fixings of publishers that nobody has asked about. */
  public synchronized long packedBytes() {
    return packed.values().stream().mapToLong(Out::size).sum();
  }

  private void unpack(int publisher) {
    // An account that has posted nothing is not noted, or every invitation could add one.
    if (packs && !unpacked.contains(publisher) && publishers.contains(publisher)) {
      synchronized (this) {
        Out encoded = packed.remove(publisher);
        for (In in = new In(encoded == null ? new byte[0] : encoded.toBytes()); !in.isDone(); ) {
          index(Status.read(in, Status.Fixing.class));
        }
        unpacked.add(publisher);
      }
    }
  }

  /** Returns whether it is new. */
  private boolean index(Status.Fixing fixing) {
    boolean isNew = asSpelt.add(fixing.index(), fixing);
    String key = IndexNames.key(fixing.index());
    if (!fixing.isBare()) {
      byKey.add(key, fixing);
    }
    if (!fixing.holiday() && Curves.hasUnit(fixing.unit())) {
      ofCurves
          .computeIfAbsent(
              new Line(fixing.publisher(), key, fixing.unit(), fixing.date()),
              _ -> new ConcurrentSkipListMap<>())
          .merge(
              fixing.height(),
              new Revision(fixing.revision(), fixing.value()),
              (held, added) -> added.number() > held.number() ? added : held);
    }
    if (!fixing.holiday()) {
      firsts
          .computeIfAbsent(fixing.publisher(), _ -> new ConcurrentSkipListMap<>())
          .merge(
              key + " " + fixing.unit(),
              fixing,
              (held, added) -> added.height() < held.height() ? added : held);
    }
    return isNew;
  }

  public PublishedPrices prices() {
    return prices;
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

  /** The block that has this revision, or a later one that overtook it, and until then -1. */
  public long heightOf(int publisher, String index, int date, long revision) {
    var found = asSpelt.revisions(publisher, index, date).ceilingEntry(revision);
    if (found == null) {
      found = byKey.revisions(publisher, IndexNames.key(index), date).ceilingEntry(revision);
    }
    return found == null ? -1 : found.getValue().height();
  }

  /**
   * A date's fixings that any contract on this index could read, by revision. A bare one may share
   * its number with one in another spelling.
   */
  public List<Status.Fixing> revisions(int publisher, String index, int date) {
    return Stream.concat(
            asSpelt.revisions(publisher, index, date).values().stream()
                .filter(Status.Fixing::isBare),
            byKey.revisions(publisher, IndexNames.key(index), date).values().stream())
        .sorted(Comparator.comparingLong(Status.Fixing::revision))
        .toList();
  }

  @Override
  public List<Posting> postings(int publisher, String index, String unit, int date) {
    List<Posting> postings = new ArrayList<>(1);
    for (Status.Fixing fixing : byKey.revisions(publisher, IndexNames.key(index), date).values()) {
      if (fixing.holiday() || fixing.unit().equals(unit)) {
        postings.add(postingOf(fixing));
      }
    }
    return postings;
  }

  @Override
  public NavigableMap<Long, Revision> byHeight(int publisher, String index, String unit, int date) {
    unpack(publisher);
    NavigableMap<Long, Revision> all =
        ofCurves.get(new Line(publisher, IndexNames.key(index), unit, date));
    return all == null
        ? Collections.emptyNavigableMap()
        : Collections.unmodifiableNavigableMap(all);
  }

  private static Posting postingOf(Status.Fixing fixing) {
    return new Posting(
        fixing.height(), fixing.holiday() ? OptionalLong.empty() : OptionalLong.of(fixing.value()));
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
    return asPosted(publisher).filter(series -> !Curves.hasUnit(series.unit())).toList();
  }

  /** The indexes for whose months the publisher has posted prices, sealed or not. */
  public List<Series> curveSeries(int publisher) {
    return asPosted(publisher)
        .filter(series -> Curves.hasUnit(series.unit()) && series.index().endsWith(Curves.FORWARD))
        .map(series -> new Series(unmarked(series.index()), unmarked(series.unit())))
        .toList();
  }

  private static String unmarked(String name) {
    return name.substring(0, name.length() - Curves.FORWARD.length());
  }

  private Stream<Series> asPosted(int publisher) {
    unpack(publisher);
    return firsts.getOrDefault(publisher, Collections.emptyNavigableMap()).values().stream()
        .map(first -> new Series(first.index(), first.unit()));
  }

  /**
   * Whether it is no mere repeat, and nothing later takes its place for the contracts that read it.
   */
  public boolean isLatest(Status.Fixing fixing) {
    int publisher = fixing.publisher();
    var revisions =
        fixing.isBare()
            ? asSpelt.revisions(publisher, fixing.index(), fixing.date())
            : byKey.revisions(publisher, IndexNames.key(fixing.index()), fixing.date());
    return !isARepeat(fixing)
        && revisions.tailMap(fixing.revision(), false).values().stream()
            .noneMatch(
                later ->
                    fixing.unit().isEmpty()
                        || later.holiday()
                        || later.unit().equals(fixing.unit()));
  }

  /** Whether it only gives {@code forward.1} a value that was posted with its unit before. */
  private boolean isARepeat(Status.Fixing fixing) {
    return fixing.isBare()
        && byKey
            .revisions(fixing.publisher(), IndexNames.key(fixing.index()), fixing.date())
            .headMap(fixing.revision())
            .values()
            .stream()
            .anyMatch(earlier -> !earlier.holiday() && earlier.value() == fixing.value());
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
    OptionalInt date = latestDate(publisher, index);
    return date.isEmpty()
        ? OptionalLong.empty()
        : valueBefore(publisher, index, date.getAsInt(), Long.MAX_VALUE);
  }

  @Override
  public OptionalInt latestDate(int publisher, String index) {
    for (int date : datesAsSpelt(publisher, index)) {
      if (valueBefore(publisher, index, date, Long.MAX_VALUE).isPresent()) {
        return OptionalInt.of(date);
      }
    }
    return OptionalInt.empty();
  }

  /** The dates that have a fixing under exactly this name, the latest first. */
  Set<Integer> datesAsSpelt(int publisher, String index) {
    return asSpelt.dates(publisher, index).descendingKeySet();
  }

  /** The accounts that have posted anything, in order. */
  public Set<Integer> publishers() {
    return Collections.unmodifiableSet(publishers);
  }

  /** Every revision, in a fixed order. */
  public List<Status.Fixing> all() {
    return publishers.stream().flatMap(publisher -> of(publisher).stream()).toList();
  }

  /** A publisher's revisions, in that order. */
  public List<Status.Fixing> of(int publisher) {
    unpack(publisher);
    return asSpelt
        .byName
        .subMap(new Name(publisher, ""), new Name(publisher + 1, ""))
        .values()
        .stream()
        .flatMap(dates -> dates.values().stream())
        .flatMap(revisions -> revisions.values().stream())
        .toList();
  }
}
