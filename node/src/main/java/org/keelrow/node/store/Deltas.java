package org.keelrow.node.store;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves a {@linkplain Write#passing passing} write as its difference from the stored record, which
 * is its <em>base</em>. That is done only if keepers would read the same answer in both, so they
 * defend what they would have defended, and need know nothing of deltas.
 *
 * <p>A delta holds until its record is next written. One that is left for long, and each that a
 * start finds, is <em>folded</em>: its record is written whole. See journal/deltas.md.
 */
public final class Deltas {
  private static final Logger LOG = LoggerFactory.getLogger(Deltas.class);

  /** Until it is in force, a release that knows no deltas can still run on these records. */
  private static final int FIRST_EDITION = 5;

  /** A busy node makes so many entries in about two seconds. */
  static final int ENTRIES_UNTIL_FOLDED = 256;

  /** The thread that commits does the folding, and saves wait for it. */
  private static final int FOLDS_AN_ENTRY = 128;

  /** An entry has room for this much beside the largest batch. */
  private static final long MOST_UNPAGED_BYTES = 2 << 20;

  private static final long HEAP_A_CHANGE = 256;
  private static final byte[] NONE = {};

  /** A new delta for a record, or the end of its last one. */
  public static final class Change {
    final Blob key;
    final byte[] base;

    /** Null if the record is written whole, or deleted. */
    final byte @Nullable [] value;

    final byte[] delta;

    /** The delta that this ends, until it is in an entry. */
    private @Nullable Change replaces;

    // Used by the thread that commits.
    DeltaPages.@Nullable Page page;
    int place;
    private boolean isEnded;

    Change(Blob key, byte[] base, byte @Nullable [] value, byte[] delta) {
      this.key = key;
      this.base = base;
      this.value = value;
      this.delta = delta;
    }

    /** It has no value if it only ends a delta. */
    public Write write() {
      return new Write(key.bytes(), value);
    }

    private static Change ending(Change last) {
      Change end = new Change(last.key, NONE, null, NONE);
      end.replaces = last;
      return end;
    }

    private long heapBytes() {
      return HEAP_A_CHANGE + 2L * base.length + 2L * delta.length;
    }

    private long pageBytes() {
      return key.size() + delta.length;
    }
  }

  /** A batch, as the writes that go whole and the rest. Both parts must go in the same entry. */
  public record Split(List<Write> whole, List<Change> changes) {}

  private final long mostHeapBytes;
  private final Function<byte[], byte @Nullable []> lastWhole;
  private final IntSupplier edition;
  private final DeltaPages pages = new DeltaPages();

  /** Each record's delta as of the batches that have been split. A key's lock orders its fold. */
  private final Map<Blob, Change> latest = new ConcurrentHashMap<>();

  private final AtomicLong heapBytes = new AtomicLong();
  private final AtomicLong unpagedBytes = new AtomicLong();

  /**
   * @param mostHeapBytes beyond this, writes go whole
   * @param lastWhole a record as it was last sealed, whether or not that is saved yet
   * @param edition the one in force
   */
  public Deltas(
      long mostHeapBytes, Function<byte[], byte @Nullable []> lastWhole, IntSupplier edition) {
    this.edition = edition;
    this.mostHeapBytes = mostHeapBytes;
    this.lastWhole = lastWhole;
  }

  /**
   * Goes on from the deltas in a store. One that was made for another base is dropped, since its
   * record was written by a program that did not see it.
   *
   * @param requireWhole is run before that, and throws if the store is at fault instead
   * @return the writes that fold them, which must be saved before anything else reads the records
   */
  public List<Write> restore(Store store, Runnable requireWhole) {
    List<Blob> misfits = new ArrayList<>();
    List<Change> holding = pages.restore(store, misfits::add);
    if (!misfits.isEmpty()) {
      requireWhole.run();
      LOG.warn("Dropping unfinished changes that later writes have overtaken, to {}", misfits);
    }
    List<Write> folds = new ArrayList<>();
    for (Change found : holding) {
      latest.put(found.key, found);
      heapBytes.addAndGet(found.heapBytes());
      folds.add(found.write());
    }
    return folds;
  }

  /**
   * Any thread may call it. The batch must be sealed and appended before another that shares a key
   * with it is split.
   */
  public Split split(List<Write> batch) {
    List<Write> whole = new ArrayList<>(batch.size());
    List<Change> changes = new ArrayList<>();
    Map<Blob, Write> unsealed = new HashMap<>();
    for (Write write : batch) {
      if (!Records.mayHoldAnswer(write.key())) {
        whole.add(write);
        continue;
      }
      Blob key = new Blob(write.key());
      int before = changes.size();
      latest.compute(
          key,
          (_, last) -> {
            Change next = deltaOf(write, key, last, unsealed.get(key));
            if (next != null || last != null) {
              changes.add(next != null ? next : Change.ending(last));
            }
            return next;
          });
      if (changes.size() == before || changes.getLast().value == null) {
        whole.add(write);
        unsealed.put(key, write);
      }
    }
    return new Split(whole, changes);
  }

  /**
   * Makes the last writes of an entry. One thread at a time may call it, in the order of the log.
   *
   * @param changes those of the entry's batches, in order
   * @param seal seals writes for this entry
   * @return the changes that it has added itself
   */
  public List<Change> endEntry(List<Change> changes, Consumer<List<Write>> seal) {
    if (changes.isEmpty()) {
      return List.of();
    }
    List<Change> added = new ArrayList<>(changes.size());
    for (Change change : changes) {
      endWhatIsReplaced(change);
      if (change.value != null) {
        added.add(change);
        unpagedBytes.addAndGet(-change.pageBytes());
      }
    }
    added.removeIf(change -> change.isEnded);
    List<Change> folds = new ArrayList<>();
    for (Change old : pages.olderThan(ENTRIES_UNTIL_FOLDED, FOLDS_AN_ENTRY)) {
      latest.computeIfPresent(old.key, (_, last) -> foldIfLast(old, last, seal, folds));
    }
    folds.forEach(this::endWhatIsReplaced);
    seal.accept(pages.endEntry(added));
    return folds;
  }

  /** Any later write has been sealed against the base, and is on its way to end this delta. */
  @SuppressWarnings("ReferenceEquality")
  private static @Nullable Change foldIfLast(
      Change old, Change last, Consumer<List<Write>> seal, List<Change> folds) {
    if (last != old) {
      return last;
    }
    seal.accept(List.of(old.write()));
    folds.add(Change.ending(old));
    return null;
  }

  private @Nullable Change deltaOf(
      Write write, Blob key, @Nullable Change last, @Nullable Write unsealed) {
    if (!write.passing()
        || !(write.value() instanceof byte[] value)
        || edition.getAsInt() < FIRST_EDITION
        || heapBytes.get() > mostHeapBytes
        || unpagedBytes.get() > MOST_UNPAGED_BYTES) {
      return null;
    }
    byte[] base =
        last != null
            ? last.base
            : unsealed != null ? unsealed.value() : lastWhole.apply(write.key());
    if (base == null
        || Math.max(base.length, value.length) > Delta.LONGEST
        || !Records.haveTheSameAnswer(write.key(), base, value)) {
      return null;
    }
    Change next = new Change(key, base, value, Delta.between(base, value));
    next.replaces = last;
    heapBytes.addAndGet(next.heapBytes());
    unpagedBytes.addAndGet(next.pageBytes());
    return next;
  }

  private void endWhatIsReplaced(Change change) {
    if (change.replaces instanceof Change last) {
      change.replaces = null;
      last.isEnded = true;
      heapBytes.addAndGet(-last.heapBytes());
      if (last.page != null) {
        pages.end(last);
      }
    }
  }
}
