package org.keelrow.protocol.party.core;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.store.Write;

/**
 * Records of one kind. They are read from the store when needed and dropped from memory once saved,
 * so that a party's heap does not grow with its book.
 */
public final class Table<K, R extends Stored> {
  private record Written<R>(long batch, R record, long rank) {}

  final Batches batches;

  /** How much of a batch's room each record that it writes takes. */
  private final int weight;

  private final Function<K, @Nullable R> loader;
  private final Function<R, K> identify;

  // Like the lists, these two exist only while they hold something. See ShortLived.
  private Map<K, R> cache = Map.of();
  private @Nullable Deque<Written<R>> unsaved;

  private List<R> used = List.of();

  /** Records that something has just happened to, in that order. */
  private List<R> ready = List.of();

  // The last look-up of this flush, even if it found nothing. Most are for the same record again.
  private @Nullable K lastId;
  private @Nullable R last;

  public Table(Batches batches, Function<K, @Nullable R> loader, Function<R, K> identify) {
    this(batches, 0, loader, identify);
  }

  public Table(
      Batches batches, int weight, Function<K, @Nullable R> loader, Function<R, K> identify) {
    this.batches = batches;
    this.weight = weight;
    this.loader = loader;
    this.identify = identify;
  }

  public @Nullable R get(K id) {
    if (!id.equals(lastId)) {
      R found = cache.get(id);
      if (found == null && (found = loader.apply(id)) != null) {
        keep(id, found);
      }
      last = found;
      lastId = id;
    }
    R record = last;
    if (record == null || record.deleted) {
      return null;
    }
    record.table = this;
    list(record);
    return record;
  }

  public void add(R record) {
    hold(record);
    record.dirty = false;
    write(record);
  }

  /** Takes in a record that was just read from the store. */
  public void hold(R record) {
    record.table = this;
    keep(identify.apply(record), record);
    if (record.awaitsShowing()) {
      list(record);
    }
  }

  /** Writes a record in this batch, although its changes were deferred. */
  public void write(R record) {
    batches.count(record.dirty ? 0 : weight);
    record.dirty = true;
    list(record);
  }

  /** Leaves what has changed since the last write for the next one. */
  public void defer(R record) {
    record.dirty = false;
    record.deferred = true;
  }

  /** What was deferred is saved in another record. */
  public void savedElsewhere(R record) {
    record.deferred = false;
  }

  /** For a record that stays in memory, and that this flush need not look at. */
  public @Nullable R peek(K id) {
    return cache.get(id);
  }

  public void delete(R record) {
    record.deleted = true;
    write(record);
  }

  public Collection<R> inMemory() {
    return cache.values();
  }

  public void forEachHolding(Consumer<R> action) {
    for (R record : cache.values()) {
      if (record.holdsAWake()) {
        action.accept(record);
        list(record);
      }
    }
  }

  public boolean hasChanges() {
    return !used.isEmpty();
  }

  /** Writes what has changed, and first shows the listener each such or deferred record. */
  public void flush(int account, long batch, List<Write> writes, Consumer<R> listener) {
    flush(account, batch, writes, listener, _ -> false);
  }

  /**
   * The same, and offers the shelf each record that has nothing to write or to wait for. The loader
   * must give back any that it takes.
   */
  public void flush(
      int account, long batch, List<Write> writes, Consumer<R> listener, Predicate<R> shelf) {
    List<R> records = used;
    used = List.of();
    for (int i = 0; i < records.size(); i++) {
      R record = records.get(i);
      record.beforeFlush(batch);
      record.listed = false;
      if (record.dirty) {
        listener.accept(record);
        record.flush(account, writes);
        record.writtenIn = batch;
        unsaved = unsaved == null ? new ArrayDeque<>(2) : unsaved;
        unsaved.add(new Written<>(batch, record, record.rankOnceSaved()));
        continue;
      }
      if (record.deferred) {
        listener.accept(record);
      }
      if (record.writtenIn == 0 && !record.listed && (!isKept(record) || shelf.test(record))) {
        drop(record);
      }
    }
    forgetLastLookUp();
  }

  /** Tells the listener of each record whose complete version was saved by these batches. */
  public void saved(long batch, Consumer<R> listener) {
    saved(batch, _ -> false, listener);
  }

  /** The same, but for those that the caller puts off, and will {@link #resume}. */
  public void saved(long batch, Predicate<R> putsOff, Consumer<R> listener) {
    while (unsaved != null && unsaved.element().batch <= batch) {
      Written<R> written = unsaved.remove();
      unsaved = unsaved.isEmpty() ? null : unsaved;
      R record = written.record;
      record.onSaved(written.rank);
      if (record.completedIn >= written.batch && !record.deleted && !putsOff.test(record)) {

        list(record);
        listener.accept(record);
      }
      if (record.writtenIn == written.batch) {
        record.writtenIn = 0;
        release(record);
      }
    }
  }

  /**
   * Has those be advanced for whose save something waits. Any other would find its facts as they
   * were, so it is only shown, or let go.
   */
  public void wakeSaved(long batch) {
    saved(batch, record -> !record.awaitsShowing() && !isAwaited(record), Table::wakeIfAwaited);
  }

  private static boolean isAwaited(Stored record) {
    return record.isAwaited || record.isPinned();
  }

  private static void wakeIfAwaited(Stored record) {
    if (isAwaited(record)) {
      record.isAwaited = false;
      record.markReady();
    }
  }

  /** Has this flush show a saved version, or let it count. */
  public void resume(R record) {
    list(record);
    record.markReady();
  }

  public int readyCount() {
    return ready.size();
  }

  public List<K> takeReady() {
    if (ready.isEmpty()) {
      return List.of();
    }
    List<K> ids = new ArrayList<>(ready.size());
    for (int i = 0; i < ready.size(); i++) {
      ready.get(i).ready = false;
      ids.add(identify.apply(ready.get(i)));
    }
    ready = List.of();
    return ids;
  }

  /** Empties a set. Removing one at a time costs nothing for the capacity that a burst left. */
  public static <T> List<T> drain(Set<T> set) {
    if (set.isEmpty()) {
      return List.of();
    }
    List<T> taken = new ArrayList<>(set);
    taken.forEach(set::remove);
    return taken;
  }

  void saveOwn(Stored record) {
    write(own(record));
  }

  void markOwnReady(Stored record) {
    if (!record.ready) {
      record.ready = true;
      ready = ShortLived.add(ready, own(record));
    }
  }

  /** A record knows only the table that holds it. */
  @SuppressWarnings("unchecked")
  private R own(Stored record) {
    return (R) record;
  }

  private void list(R record) {
    if (!record.listed) {
      record.listed = true;
      used = ShortLived.add(used, record);
    }
  }

  private void release(R record) {
    if (!record.listed && !isKept(record)) {
      drop(record);
    }
  }

  private void keep(K id, R record) {
    forgetLastLookUp();
    cache = cache.isEmpty() ? new LinkedHashMap<>(4) : cache;
    cache.put(id, record);
  }

  private void drop(R record) {
    forgetLastLookUp();
    if (!cache.isEmpty() && cache.remove(identify.apply(record), record) && cache.isEmpty()) {
      cache = Map.of();
    }
  }

  private void forgetLastLookUp() {
    lastId = null;
    last = null;
  }

  private static boolean isKept(Stored record) {
    return !record.deleted && (record.deferred || record.isPinned() || record.holdsAWake());
  }
}
