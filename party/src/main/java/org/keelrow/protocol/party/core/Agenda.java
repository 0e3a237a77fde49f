package org.keelrow.protocol.party.core;

import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.Set;
import org.keelrow.protocol.crypto.Hash;

/**
 * Addresses by the height at which they need attention: a binary heap in one array, as there is an
 * entry for every lease or contract. Entries are never cancelled; a needless visit does nothing.
 */
public final class Agenda {
  private static final int WIDTH = 5;

  private long[] entries = new long[0];
  private int size;

  /** Nothing is due before this height. It spares most flushes a read of the entries. */
  private long idleUntil = Long.MIN_VALUE;

  /** Entries that a standby made. They join the heap as their turn comes. */
  private final NavigableMap<Long, Set<Hash>> inherited;

  /** The rest of one height's. A whole book may be due at once, and mail must not wait for it. */
  private Iterator<Hash> joining = Collections.emptyIterator();

  private long joiningHeight;

  public Agenda() {
    this(Collections.emptyNavigableMap());
  }

  Agenda(NavigableMap<Long, Set<Hash>> inherited) {
    this.inherited = inherited;
  }

  public void add(long height, Hash address) {
    idleUntil = Math.min(idleUntil, height);
    if (entries.length < WIDTH * (size + 1)) {
      entries = Arrays.copyOf(entries, WIDTH * (size + size / 4 + 4));
    }
    long[] entry = {height, address.w0(), address.w1(), address.w2(), address.w3()};
    int at = size++;
    while (at > 0 && compare((at - 1) / 2, entry) > 0) {
      move((at - 1) / 2, at);
      at = (at - 1) / 2;
    }
    System.arraycopy(entry, 0, entries, WIDTH * at, WIDTH);
  }

  public int size() {
    return size;
  }

  /** The height of the earliest entry. There must be one. */
  public long first() {
    return entries[0];
  }

  public boolean hasDue(long height) {
    if (height < idleUntil) {
      return false;
    }
    while (!joining.hasNext() && !inherited.isEmpty()) {
      joiningHeight = inherited.firstKey();
      joining = inherited.pollFirstEntry().getValue().iterator();
    }
    if (joining.hasNext() && joiningHeight <= height && (size == 0 || entries[0] > joiningHeight)) {
      add(joiningHeight, joining.next());
    }
    idleUntil =
        Math.min(
            size > 0 ? entries[0] : Long.MAX_VALUE,
            joining.hasNext() ? joiningHeight : Long.MAX_VALUE);
    return size > 0 && entries[0] <= height;
  }

  /** Removes the earliest entry, and its repeats. */
  public Hash take() {
    long[] first = Arrays.copyOf(entries, WIDTH);
    while (size > 0 && compare(0, first) == 0) {
      removeFirst();
    }
    if (entries.length > WIDTH * (2 * size + 64)) {
      entries = Arrays.copyOf(entries, WIDTH * (size + size / 4));
    }
    return new Hash(first[1], first[2], first[3], first[4]);
  }

  private void removeFirst() {
    size--;
    long[] last = Arrays.copyOfRange(entries, WIDTH * size, WIDTH * (size + 1));
    int at = 0;
    for (int child = 1; child < size; child = 2 * at + 1) {
      int start = WIDTH * child;
      if (child + 1 < size
          && Arrays.compare(
                  entries, start + WIDTH, start + 2 * WIDTH, entries, start, start + WIDTH)
              < 0) {
        child++;
      }
      if (compare(child, last) >= 0) {
        break;
      }
      move(child, at);
      at = child;
    }
    System.arraycopy(last, 0, entries, WIDTH * at, WIDTH);
  }

  private int compare(int at, long[] entry) {
    return Arrays.compare(entries, WIDTH * at, WIDTH * (at + 1), entry, 0, WIDTH);
  }

  private void move(int from, int to) {
    System.arraycopy(entries, WIDTH * from, entries, WIDTH * to, WIDTH);
  }
}
