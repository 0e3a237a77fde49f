package org.keelrow.keeper.wire;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.quorum.Message.Copy;
import org.keelrow.keeper.quorum.Message.Entries;
import org.keelrow.keeper.quorum.Position;

/**
 * A keeper that a log is read from, or that is refilled. Nothing that it sends has been checked.
 */
public interface Source extends AutoCloseable {
  /** A keeper that is asked for a copy makes a fresh one, so a second try needs few entries. */
  long MOST_AFTER_COPY = 32 << 20;

  /** Takes each part of a full copy. */
  interface PartSink {
    void accept(byte[] writes) throws IOException, InterruptedException;
  }

  /** Sees each reply before the next is asked for, and throws to give the keeper up. */
  interface EntryCheck {
    void accept(List<Entry> entries) throws IOException;
  }

  /** Returns the next entries, or the first part of a copy for {@link #readCopy}. */
  Message fetch(List<Position> after) throws IOException, InterruptedException;

  /** Passes on this first part of a copy, and all the others. */
  void readCopy(Copy first, PartSink sink) throws IOException, InterruptedException;

  /** Sends a part of a copy, and returns when the keeper wants the next or has them all. */
  default void push(Copy part) throws IOException, InterruptedException {
    throw new IOException("it takes no copy");
  }

  @Override
  default void close() {}

  /** The entries that follow a copy, until they reach a position. */
  default List<Entry> entriesAfter(Copy first, Position goal, EntryCheck check)
      throws IOException, InterruptedException {
    List<Entry> entries = new ArrayList<>();
    long bytes = 0;
    for (Position last = first.position(); goal.isAfter(last); ) {
      if (bytes > MOST_AFTER_COPY
          || !(fetch(List.of(last)) instanceof Entries next)
          || next.entries().isEmpty()) {
        throw new IOException("the keeper's copy is too old");
      }
      last = endOf(last, next.entries());
      check.accept(next.entries());
      bytes += next.entries().stream().mapToLong(Entry::heapBytes).sum();
      entries.addAll(next.entries());
    }
    return entries;
  }

  /** Where these entries lead, if each follows the one before. */
  static Position endOf(Position from, List<Entry> entries) throws IOException {
    Position last = from;
    for (Entry entry : entries) {
      requireNext(last, entry);
      last = entry.position();
    }
    return last;
  }

  /** A liar could keep its turn for good by offering a full copy for each entry. */
  static void requireFirstCopy(boolean hasCopied) throws IOException {
    if (hasCopied) {
      throw new IOException("the keeper cannot go on from its own copy");
    }
  }

  static void requireNext(Position last, Entry entry) throws IOException {
    if (!entry.previous().equals(last)) {
      throw new IOException("the keeper's entries are out of order");
    }
  }
}
