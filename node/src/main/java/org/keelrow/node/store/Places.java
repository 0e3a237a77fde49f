package org.keelrow.node.store;

/**
 * A map from tags to places that are not negative. A look-up reads one line of the processor's
 * cache, and tags that differ only in their last bit share that line.
 */
final class Places {
  static final int ABSENT = -1;

  /** A tag in the high half and one more than its place in the low, or 0. */
  private long[] slots = new long[16];

  private int size;

  int get(int tag) {
    return placeIn(slots[find(tag)]);
  }

  /** For a tag that has no place. */
  void put(int tag, int place) {
    slots[find(tag)] = (long) tag << Integer.SIZE | (place + 1L);
    if (++size > slots.length * 5 / 8) {
      grow();
    }
  }

  /** Gives the place that it had. */
  int remove(int tag) {
    int gap = find(tag);
    int old = placeIn(slots[gap]);
    if (old == ABSENT) {
      return ABSENT;
    }
    int mask = slots.length - 1;
    for (int next = (gap + 1) & mask; slots[next] != 0; next = (next + 1) & mask) {
      if (((next - homeOf(tagIn(slots[next]))) & mask) >= ((next - gap) & mask)) {
        slots[gap] = slots[next];
        gap = next;
      }
    }
    slots[gap] = 0;
    size--;
    return old;
  }

  /** The tag's slot, or the free one where it belongs. */
  private int find(int tag) {
    int index = homeOf(tag);
    while (slots[index] != 0 && tagIn(slots[index]) != tag) {
      index = (index + 1) & (slots.length - 1);
    }
    return index;
  }

  private void grow() {
    long[] old = slots;
    slots = new long[2 * old.length];
    for (long slot : old) {
      if (slot != 0) {
        slots[find(tagIn(slot))] = slot;
      }
    }
  }

  private int homeOf(int tag) {
    return tag & (slots.length - 2);
  }

  private static int tagIn(long slot) {
    return (int) (slot >> Integer.SIZE);
  }

  private static int placeIn(long slot) {
    return (int) slot - 1;
  }
}
