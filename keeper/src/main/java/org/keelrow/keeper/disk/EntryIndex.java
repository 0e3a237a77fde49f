package org.keelrow.keeper.disk;

import java.util.Arrays;
import java.util.TreeMap;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Position;

/** Where the append log has the latest unbroken run of one node's entries. */
final class EntryIndex {
  /** The epoch in force from each number on. */
  private final TreeMap<Long, Long> epochs = new TreeMap<>();

  private long[] addresses = new long[16];
  private int size;

  /** The number of the entry before the first that has an address. */
  private long before;

  /** Whether this is one of the entries, or the one before them. */
  boolean holds(Position position) {
    var epoch = epochs.floorEntry(position.seq());
    return position.seq() >= before
        && position.seq() <= before + size
        && epoch != null
        && epoch.getValue() == position.epoch();
  }

  /** The position that {@link Position#anyAt} stands for, if it is one. Others stay as they are. */
  Position resolve(Position asked) {
    var epoch = epochs.floorEntry(asked.seq());
    return epoch != null && asked.equals(Position.anyAt(asked.seq()))
        ? new Position(epoch.getValue(), asked.seq())
        : asked;
  }

  /** Adds an entry in place of any with this or a later number. */
  void add(Entry entry, long address) {
    add(entry.previous(), entry.epoch(), address);
  }

  /** Adds all the entries of an index of later files, and returns this one. */
  EntryIndex followedBy(EntryIndex later) {
    for (int i = 0; i < later.size; i++) {
      Position previous = later.resolve(Position.anyAt(later.before + i));
      add(previous, later.resolve(Position.anyAt(previous.seq() + 1)).epoch(), later.addresses[i]);
    }
    return this;
  }

  private void add(Position previous, long epoch, long address) {
    long seq = previous.seq() + 1;
    if (!holds(previous)) {
      epochs.clear();
      epochs.put(previous.seq(), previous.epoch());
      before = previous.seq();
    }
    size = (int) (previous.seq() - before);
    epochs.tailMap(seq).clear();
    if (epoch != previous.epoch()) {
      epochs.put(seq, epoch);
    }
    if (size == addresses.length) {
      addresses = Arrays.copyOf(addresses, size + size / 2);
    }
    addresses[size++] = address;
  }

  /** The address of the entry after this position, or -1 if it has none. */
  long addressAfter(Position position) {
    return position.seq() < before + size && holds(position)
        ? addresses[(int) (position.seq() - before)]
        : -1;
  }

  /** The addresses of the entries after {@code after} and up to {@code last}, which it holds. */
  long[] between(long after, long last) {
    return Arrays.copyOfRange(addresses, (int) (after - before), (int) (last - before));
  }

  void forgetBelow(long address) {
    int found = Arrays.binarySearch(addresses, 0, size, address);
    int gone = found >= 0 ? found : -found - 1;
    if (gone > 0) {
      size -= gone;
      before += gone;
      System.arraycopy(addresses, gone, addresses, 0, size);
    }
  }
}
