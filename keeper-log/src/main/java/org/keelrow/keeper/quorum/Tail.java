package org.keelrow.keeper.quorum;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An unbroken run of entries after a position. */
final class Tail {
  /** More than an honest node leaves unsaved at a keeper: its window and one largest entry. */
  static final long MOST_BYTES = 36 << 20;

  private final List<Entry> entries = new ArrayList<>();
  private Position base;
  private long bytes;

  Tail(Position base, List<Entry> entries) {
    this.base = base;
    entries.forEach(this::put);
  }

  Position base() {
    return base;
  }

  Position head() {
    return entries.isEmpty() ? base : entries.getLast().position();
  }

  @Nullable Entry last() {
    return entries.isEmpty() ? null : entries.getLast();
  }

  private List<Entry> upTo(long seq) {
    return List.copyOf(entries.subList(0, (int) (seq - base.seq())));
  }

  List<Entry> after(long seq) {
    return List.copyOf(entries.subList((int) (seq - base.seq()), entries.size()));
  }

  List<Entry> all() {
    return List.copyOf(entries);
  }

  /** Whether this is the base or one of the entries. */
  boolean holds(Position position) {
    long index = position.seq() - base.seq() - 1;
    return index < 0
        ? position.equals(base)
        : index < entries.size() && entries.get((int) index).epoch() == position.epoch();
  }

  long bytes() {
    return bytes;
  }

  boolean hasRoomFor(Entry entry) {
    return bytes + entry.heapBytes() <= MOST_BYTES;
  }

  /** Adds an entry that follows one that it holds, in place of any with this or a later number. */
  void put(Entry entry) {
    drop(entries.subList((int) (entry.previous().seq() - base.seq()), entries.size()));
    entries.add(entry);
    bytes += entry.heapBytes();
  }

  /** Moves the base on to this entry, and returns those that it has passed. */
  List<Entry> advanceTo(long seq) {
    List<Entry> passed = upTo(seq);
    drop(entries.subList(0, passed.size()));
    base = passed.getLast().position();
    return passed;
  }

  private void drop(List<Entry> some) {
    some.forEach(entry -> bytes -= entry.heapBytes());
    some.clear();
  }
}
