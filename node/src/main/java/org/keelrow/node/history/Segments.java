package org.keelrow.node.history;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.history.Segment;
import org.keelrow.keeper.history.SegmentFiles;
import org.keelrow.keeper.history.SegmentName;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.store.Archive;
import org.keelrow.protocol.store.Store;

/**
 * The segments that a node's log lists, and what of them can be read on this machine. A read that
 * needs one which is not here waits a moment, and then fails with {@code NOT_READY}.
 */
final class Segments implements Archive, AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final Duration POLL = Duration.ofMillis(10);

  /** A run, and where it is. */
  record Located(Segment segment, SegmentLayout.Place place) {
    Run run() {
      return place.run();
    }
  }

  private static final Comparator<Located> BY_FIRST =
      Comparator.comparingLong(located -> located.run().first());

  final SegmentFiles files;
  private final LogKey key;
  private final Store live;
  private final PackedRecords records;
  private final Runnable whenNeeded;

  /** By account and last number. No run lies within another, so both ends rise together. */
  private final Map<Integer, ConcurrentNavigableMap<Long, Located>> runs =
      new ConcurrentHashMap<>();

  private final Set<SegmentName> inRuns = ConcurrentHashMap.newKeySet();

  /** The kinds for which files of an earlier release have yet to become segments. */
  final Set<Segment.Kind> unconverted = ConcurrentHashMap.newKeySet();

  /** Guards the two that follow. The object's own lock is held for longer, to open a segment. */
  private final Object listing = new Object();

  private volatile List<Segment> listed = List.of();

  /** Once this copy of the node leads, only its own packing changes the list. */
  private volatile boolean leading;

  private volatile boolean hasAllRecords;

  /**
   * @param whenNeeded is run when a read waits for a segment
   */
  Segments(Path folder, LogKey key, Store live, LongSupplier height, Runnable whenNeeded) {
    this.files = new SegmentFiles(folder.resolve("segments"));
    this.key = key;
    this.live = live;
    this.records = new PackedRecords(folder.resolve("index"), height);
    this.whenNeeded = whenNeeded;
  }

  /** The oldest first. */
  List<Segment> listed() {
    return listed;
  }

  boolean isLeading() {
    return leading;
  }

  /** Reads the list again from the records. */
  void refresh() {
    synchronized (listing) {
      listed = Segment.all(number -> Segment.in(live.get(Segment.key(number))));
    }
  }

  /** The records now hold all that any earlier run saved. */
  void lead() {
    refresh();
    leading = true;
    noteIfWhole();
  }

  /** Opens those whose files are here, so that reads find what they hold. */
  synchronized void openAll() throws IOException {
    boolean isFinal = leading;
    List<Segment> all = listed;
    if (isFinal && !records.isOf(all)) {
      records.clear();
    }
    if (isFinal && !isOf(all)) {
      inRuns.clear();
      Set<Segment> wanted = Set.copyOf(all);
      runs.values().forEach(each -> each.values().removeIf(run -> !wanted.contains(run.segment)));
      runs.values().removeIf(Map::isEmpty);
    }
    Set<SegmentName> held = files.names();
    boolean inOrder = true;
    for (Segment segment : all) {
      if (segment.kind() == Segment.Kind.RECORDS) {
        inOrder = inOrder && (records.has(segment) || open(segment, held));
      }
    }
    noteIfWhole();
    for (Segment segment : all.reversed()) {
      if (segment.kind() != Segment.Kind.RECORDS && !isOpen(segment)) {
        var _ = open(segment, held);
      }
    }
    List<SegmentName> retired =
        all.stream().filter(one -> one.isRetired() && records.has(one)).map(Segment::name).toList();
    if (!retired.isEmpty()) {
      records.purge(retired);
    }
  }

  boolean isOpen(Segment segment) {
    return segment.isRetired() || inRuns.contains(segment.name()) || records.has(segment);
  }

  /** Whether all of a kind can be read, or all whose {@link Segment#last} is no earlier. */
  boolean hasAll(Segment.Kind kind, long since) {
    return !unconverted.contains(kind)
        && listed.stream().allMatch(one -> one.kind() != kind || one.last() < since || isOpen(one));
  }

  void awaitAll(Segment.Kind kind, long since) {
    await(() -> hasAll(kind, since) ? kind : null);
  }

  /** The first open run of an account that ends after a number. */
  @Nullable Located runAfter(int account, long after) {
    var ofAccount = runs.get(account);
    Map.Entry<Long, Located> next = ofAccount == null ? null : ofAccount.higherEntry(after);
    return next == null ? null : next.getValue();
  }

  /** Whether open runs hold all of these numbers. */
  boolean holds(int account, long first, long last) {
    long next = first;
    while (next <= last
        && runAfter(account, next - 1) instanceof Located found
        && found.run().first() <= next) {
      next = found.run().last() + 1;
    }
    return next > last;
  }

  In read(Located located) {
    Segment segment = located.segment;
    long number = segment.name().number();
    List<Segment> all = listed;
    if (number > all.size() || !all.get((int) number - 1).equals(segment)) {
      throw Archive.notHere(); // It was opened before the start went on from another log.
    }
    return await(
        () -> {
          try {
            return SegmentLayout.of(key, segment).read(files, segment.name(), located.place);
          } catch (Malformed e) {
            files.noteDamaged(segment.name());
            return null;
          }
        });
  }

  @Override
  public boolean mayHaveEventsOf(int account) {
    return runs.containsKey(account) || !hasAll(Segment.Kind.EVENTS, 0);
  }

  @Override
  public boolean readEvents(int account, long after, Predicate<Event> visitor) {
    for (long seen = after;
        runAfter(account, seen) instanceof Located next;
        seen = next.run().last()) {
      if (!EventColumns.read(read(next), next.run(), seen, visitor)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void awaitEvents() {
    awaitAll(Segment.Kind.EVENTS, 0);
  }

  @Override
  public boolean hasAllRecords() {
    return hasAllRecords;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return hasAllRecords ? records.get(key) : null;
  }

  @Override
  public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
    requireRecords();
    records.scan(prefix, from, visitor);
  }

  @Override
  public void close() {
    records.close();
  }

  /** It then stays so, since the node drops no record before the segment with it is open. */
  private void noteIfWhole() {
    if (leading && records.isOf(listed) && hasAll(Segment.Kind.RECORDS, 0)) {
      hasAllRecords = true;
    }
  }

  private boolean isOf(List<Segment> all) {
    return all.stream().filter(one -> !one.isRetired() && inRuns.contains(one.name())).count()
        == inRuns.size();
  }

  private boolean open(Segment segment, Set<SegmentName> held) {
    SegmentName name = segment.name();
    if (!held.contains(name) || Thread.currentThread().isInterrupted()) {
      return false;
    }
    try {
      SegmentLayout layout = SegmentLayout.of(key, segment);
      List<SegmentLayout.Place> table = layout.table(files, name);
      if (segment.kind() == Segment.Kind.RECORDS) {
        List<PackedRecords.Packed> all = new ArrayList<>();
        for (SegmentLayout.Place place : table) {
          all.addAll(
              layout.read(files, name, place).list(Integer.MAX_VALUE, PackedRecords.Packed::read));
        }
        records.take(name, all);
      } else {
        table.forEach(place -> note(new Located(segment, place)));
        inRuns.add(name);
      }
      return true;
    } catch (Malformed e) {
      files.noteDamaged(name);
      return false;
    }
  }

  /**
   * Runs overlap if a conversion was repeated, or an old archive had events twice. Of two with the
   * same numbers, one that ends earlier is from a part of an audit file.
   */
  private void note(Located added) {
    Run run = added.run();
    var ofAccount = runs.computeIfAbsent(run.account(), _ -> new ConcurrentSkipListMap<>());
    Located around = runAfter(run.account(), run.last() - 1);
    if (around == null
        || BY_FIRST.compare(around, added) > 0
        || (around.run().first() == run.first()
            && around.run().last() == run.last()
            && around.run().latest() < run.latest())) {
      ofAccount.put(run.last(), added);
      ofAccount
          .subMap(run.first(), run.last())
          .values()
          .removeIf(within -> BY_FIRST.compare(within, added) >= 0);
    }
  }

  private <T> T await(Supplier<@Nullable T> attempt) {
    long began = System.nanoTime();
    while (true) {
      T result = attempt.get();
      if (result != null) {
        return result;
      } else if (System.nanoTime() - began > PATIENCE.toNanos()) {
        throw Archive.notHere();
      }
      whenNeeded.run();
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }
}
