package org.keelrow.protocol.party.core;

import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

/**
 * What a start would make of a party's stored leases or contracts, kept up as they are rewritten. A
 * record that needs more than its own bytes for that is left for the start to read.
 *
 * @param <R> a record
 */
public abstract class RecordIndex<R extends Stored> {
  protected final Store store;
  protected final int account;

  private final Records.Kind kind;
  private final SortedSet<Hash> toRead = new TreeSet<>();
  private final NavigableMap<Long, Set<Hash>> visits = new TreeMap<>();

  protected RecordIndex(Store store, int account, Records.Kind kind) {
    this.store = store;
    this.account = account;
    this.kind = kind;
  }

  /** Null if it cannot be read without another record, which the store lacks so far. */
  protected abstract @Nullable R decode(Hash address, byte[] value);

  protected abstract boolean standsAlone(R record);

  protected abstract boolean isAtRest(R record);

  /** Adds it to the totals with a sign of 1, and takes it out again with -1. */
  protected abstract void count(R record, int sign);

  /** The store has just been given this value, or null for a deletion. */
  public final void add(Hash address, byte @Nullable [] value) {
    R record = value == null ? null : decode(address, value);
    if (record == null) {
      return;
    }
    if (standsAlone(record) && record.brokenInvariant() == null) {
      count(record, 1);
      addVisit(record.firstVisit(), address);
      if (!isAtRest(record)) {
        addVisit(0, address);
      }
    } else {
      toRead.add(address);
    }
  }

  /** The store still has this record as it was added, if it has it at all. */
  public final void remove(Hash address) {
    byte[] value = toRead.remove(address) ? null : store.get(Records.key(account, kind, address));
    R record = value == null ? null : decode(address, value);
    if (record != null) {
      count(record, -1);
      removeVisit(record.firstVisit(), address);
      removeVisit(0, address);
    }
  }

  /** Another record has a bearing on this one after all. */
  public final void leaveToStart(Hash address) {
    remove(address);
    toRead.add(address);
  }

  /** The records that it has not counted. */
  public final Iterable<Hash> toRead() {
    return toRead;
  }

  /** Has the start look at every record at once. */
  public final void visitAll() {
    Set<Hash> all = new ObjectOpenHashSet<>();
    visits.values().forEach(all::addAll);
    visits.put(0L, all);
  }

  /** For the party that starts from this index, which is then no longer kept up. */
  public final Agenda agenda() {
    return new Agenda(visits);
  }

  private void addVisit(long height, Hash address) {
    visits.computeIfAbsent(height, _ -> new ObjectOpenHashSet<>(2)).add(address);
  }

  private void removeVisit(long height, Hash address) {
    visits.computeIfPresent(height, (_, due) -> due.remove(address) && due.isEmpty() ? null : due);
  }
}
