package org.keelrow.node.history;

import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.history.Segment;
import org.keelrow.keeper.history.SegmentName;
import org.keelrow.net.PlainFiles;
import org.keelrow.node.store.RocksCache;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.store.Archive;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/**
 * Where each run of events or of the audit trail is. Those are kept for good, so this is a
 * database, which is made again from the segments if it is lost. One thread at a time changes it.
 *
 * <p>Its key is an account and a run's last number. No run lies within another, so both ends rise
 * together.
 */
final class RunIndex implements AutoCloseable {
  private static final byte[] MARKS = Records.prefix(Records.LOG_ACCOUNT, Records.Kind.SEGMENT);
  private static final int DELETES_A_BATCH = 10_000;

  /** Of two with the same numbers, one that ends earlier is from a part of an audit file. */
  private static final Comparator<Run> OUTER_FIRST =
      Comparator.comparingInt(Run::account)
          .thenComparingLong(Run::first)
          .thenComparing(Run::last, Comparator.reverseOrder())
          .thenComparing(Run::latest, Comparator.reverseOrder());

  /** A run, and where it is. */
  record Located(Segment segment, SegmentLayout.Place place) {
    private static Located decode(byte[] value) {
      In in = new In(value);
      Segment segment = Objects.requireNonNull(Segment.in(in.bytes(Integer.MAX_VALUE)));
      return new Located(segment, SegmentLayout.Place.read(in));
    }

    Run run() {
      return place.run();
    }

    private Write write() {
      Out out = new Out().bytes(Objects.requireNonNull(segment.write().value())).put(place);
      return new Write(keyOf(run().account(), run().last()), out.toBytes());
    }
  }

  private final Path folder;

  /** The segments that it has taken in. Each has a mark, written in one step with its runs. */
  private final Set<SegmentName> taken = ConcurrentHashMap.newKeySet();

  /** By account. Most reads are of recent events, and this spares them the database. */
  private final Map<Integer, Long> noneAfter = new ConcurrentHashMap<>();

  /** Null until there is anything to hold, since a database has a cost even when it is empty. */
  private volatile @Nullable RocksCache database;

  /** Whether it has been emptied under its readers, who would take what it lacks for lost. */
  private volatile boolean isRefilling;

  RunIndex(Path folder) {
    this.folder = folder;
    if (Files.exists(folder)) {
      opened().scan(MARKS, MARKS, (_, value) -> taken.add(In.decode(value, SegmentName::read)));
    }
  }

  boolean has(Segment segment) {
    return taken.contains(segment.name());
  }

  /** Whether it holds nothing of another log, or of a part of this one that was given up. */
  boolean isOf(List<Segment> listed) {
    return listed.stream().filter(one -> !one.isRetired() && has(one)).count() == taken.size();
  }

  /** The first run of an account that ends after a number, among those of some segments. */
  @Nullable Located after(int account, long after, Predicate<Segment> counts) {
    Located found;
    try {
      found = seek(account, after, counts);
    } catch (UncheckedIOException damaged) {
      throw Archive.notHere();
    }
    if (isRefilling) {
      throw Archive.notHere();
    }
    return found;
  }

  /** Empties it if a read or the scrubber has found damage. Call {@link #refilled} afterwards. */
  void dropIfDamaged() {
    RocksCache open = database;
    if (open != null && open.damage().isNoted()) {
      isRefilling = true;
      taken.clear();
      database = null;
      open.close();
      PlainFiles.deleteTree(folder);
    }
  }

  /** It has taken every segment that is here. */
  void refilled() {
    isRefilling = false;
  }

  private @Nullable Located seek(int account, long after, Predicate<Segment> counts) {
    List<Located> seen = new ArrayList<>(1);
    noneAfter.compute(
        account,
        (_, known) -> {
          if (known != null && after >= known) {
            return known;
          }
          scan(
              account,
              Math.max(-1, after) + 1,
              (_, next) -> seen.add(next) && !counts.test(next.segment));
          return seen.isEmpty() ? Long.valueOf(after) : known;
        });
    return !seen.isEmpty() && counts.test(seen.getLast().segment) ? seen.getLast() : null;
  }

  /** Runs overlap if a conversion was repeated, or an old archive had events twice. */
  void take(Segment segment, List<SegmentLayout.Place> table) {
    List<Write> writes = new ArrayList<>();
    List<Write> added = new ArrayList<>();
    Run before = null;
    for (SegmentLayout.Place place :
        table.stream()
            .sorted(Comparator.comparing(SegmentLayout.Place::run, OUTER_FIRST))
            .toList()) {
      Run run = place.run();
      if (before != null && before.account() == run.account() && before.last() >= run.last()) {
        continue;
      }
      before = run;
      Located around = seek(run.account(), run.last() - 1, _ -> true);
      if (around == null || OUTER_FIRST.compare(run, around.run()) < 0) {
        scan(
            run.account(),
            run.first(),
            (key, within) -> {
              if (within.run().last() < run.last() && within.run().first() >= run.first()) {
                writes.add(new Write(key, null));
              }
              return within.run().last() < run.last();
            });
        added.add(new Located(segment, place).write());
      }
    }
    writes.addAll(added);
    writes.add(new Write(Segment.key(segment.name().number()), segment.name().encode()));
    opened().apply(writes, null);
    table.forEach(place -> noneAfter.remove(place.run().account()));
    taken.add(segment.name());
  }

  /** Drops the runs of all but these. They may have hidden others, so all must be taken again. */
  void keepOnly(Set<Segment> wanted) {
    RocksCache open = opened();
    List<Write> deletes = new ArrayList<>();
    open.scan(
        new byte[0],
        new byte[0],
        (key, value) -> {
          if (!Records.listsASegment(key) && !wanted.contains(Located.decode(value).segment)) {
            deletes.add(new Write(key, null));
          }
          if (deletes.size() == DELETES_A_BATCH) {
            open.apply(deletes, null);
            deletes.clear();
          }
          return true;
        });
    open.scan(MARKS, MARKS, (key, _) -> deletes.add(new Write(key, null)));
    open.apply(deletes, null);
    taken.clear();
  }

  @Override
  public void close() {
    RocksCache open = database;
    if (open != null) {
      open.close();
    }
  }

  private void scan(int account, long from, BiPredicate<byte[], Located> visitor) {
    RocksCache open = database;
    if (open != null) {
      open.scan(
          Records.prefix(account, Records.Kind.EVENTS),
          keyOf(account, from),
          (key, value) -> visitor.test(key, Located.decode(value)));
    }
  }

  private static byte[] keyOf(int account, long last) {
    return Records.key(account, Records.Kind.EVENTS, last);
  }

  private RocksCache opened() {
    RocksCache open = database;
    if (open == null) {
      // Its note of damage goes beside it, and must not be taken for the other index's.
      open = new RocksCache(folder.resolve("index"));
      database = open;
      Path setAside = open.damage().aside().folder();
      if (Files.exists(setAside)) {
        PlainFiles.deleteTree(setAside);
      }
    }
    return open;
  }
}
