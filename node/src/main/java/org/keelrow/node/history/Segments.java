package org.keelrow.node.history;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.history.Segment;
import org.keelrow.keeper.history.SegmentFiles;
import org.keelrow.keeper.history.SegmentName;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.node.history.RunIndex.Located;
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

  final SegmentFiles files;
  private final LogKey key;
  private final Store live;
  private final PackedRecords records;
  private final RunIndex runs;
  private final Runnable whenNeeded;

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
    this.runs = new RunIndex(folder.resolve("runs"));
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
    runs.dropIfDamaged();
    if (isFinal && !runs.isOf(all)) {
      runs.keepOnly(Set.copyOf(all));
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
    runs.refilled();
    List<SegmentName> retired =
        all.stream().filter(one -> one.isRetired() && records.has(one)).map(Segment::name).toList();
    if (!retired.isEmpty()) {
      records.purge(retired);
    }
  }

  boolean isOpen(Segment segment) {
    return segment.isRetired() || runs.has(segment) || records.has(segment);
  }

  /** Whether all of a kind can be read, or all whose {@link Segment#last} is no earlier. */
  boolean hasAll(Segment.Kind kind, long since) {
    return !unconverted.contains(kind)
        && (kind == Segment.Kind.RECORDS || !leading || runs.isOf(listed))
        && listed.stream().allMatch(one -> one.kind() != kind || one.last() < since || isOpen(one));
  }

  void awaitAll(Segment.Kind kind, long since) {
    await(() -> hasAll(kind, since) ? kind : null);
  }

  /** The first open run of an account that ends after a number. */
  @Nullable Located runAfter(int account, long after) {
    return runs.after(account, after, this::isListed);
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
    Segment segment = located.segment();
    return await(
        () -> {
          try {
            return SegmentLayout.of(key, segment).read(files, segment.name(), located.place());
          } catch (Malformed e) {
            files.noteDamaged(segment.name());
            return null;
          }
        });
  }

  @Override
  public boolean mayHaveEventsOf(int account) {
    return runAfter(account, 0) != null || !hasAll(Segment.Kind.EVENTS, 0);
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
    runs.close();
  }

  /** It then stays so, since the node drops no record before the segment with it is open. */
  private void noteIfWhole() {
    if (leading && records.isOf(listed) && hasAll(Segment.Kind.RECORDS, 0)) {
      hasAllRecords = true;
    }
  }

  /** One that is not was opened before the start went on from another log, or is given up. */
  private boolean isListed(Segment segment) {
    long number = segment.name().number();
    List<Segment> all = listed;
    return number <= all.size() && all.get((int) number - 1).equals(segment);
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
        runs.take(segment, table);
      }
      return true;
    } catch (Malformed e) {
      files.noteDamaged(name);
      return false;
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
