package org.keelrow.node.store;

import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/**
 * Tells that the disk has no record with a key, without reading it. Every command looks up its
 * request id, and sealing looks up each record that is written, so most reads would find nothing.
 *
 * <p>A Bloom filter forgets nothing, so a full one is replaced by another, which is filled from the
 * disk a little after each write. Until the first is filled, every key must be read.
 */
final class KeyFilter {
  static final int SMALLEST = 1 << 20;

  /** About 30 MB. With more keys than this, more of the new ones are read. */
  private static final int LARGEST = 1 << 25;

  /** How many records are read after each write, besides two for each that it had. */
  private static final int LEAST_READ = 256;

  private final Store disk;
  private final int smallest;
  private volatile @Nullable Generation current;

  // Used by the writer only.
  private @Nullable Generation next;
  private byte[] readFrom = {};

  /** About how many keys the disk had when it was last read. */
  private long stored;

  private static final class Generation {
    final BloomFilter<byte[]> keys;
    final long room;
    long count;

    Generation(long room) {
      this.keys = BloomFilter.create(Funnels.byteArrayFunnel(), Math.min(room, LARGEST));
      this.room = room;
    }

    void add(byte[] key) {
      if (keys.put(key)) {
        count++;
      }
    }
  }

  /**
   * @param smallest how many keys the first filter is made for
   */
  KeyFilter(Store disk, int smallest) {
    this.disk = disk;
    this.smallest = smallest;
    this.next = new Generation(smallest);
  }

  /** False says nothing about whether the record exists. Any thread may call it. */
  boolean isAbsent(byte[] key) {
    Generation known = current;
    return known != null && !known.keys.mightContain(key);
  }

  /** One thread must give it all writes, once they are on the disk and before they are sought. */
  void onWritten(List<Write> writes) {
    Generation known = current;
    for (Write write : writes) {
      if (write.value() != null) {
        if (known != null) {
          known.add(write.key());
        }
        if (next != null) {
          next.add(write.key());
        }
      }
    }
    if (next == null && known != null && known.count > known.room) {
      next = new Generation(Math.max(smallest, 2 * stored));
    }
    if (next != null && fill(next, LEAST_READ + 2L * writes.size())) {
      stored = next.count;
      current = next;
      next = null;
      readFrom = new byte[0];
    }
  }

  /** Reads on for about so many records, and says whether it has come to the end. */
  private boolean fill(Generation filter, long records) {
    long[] left = {records};
    disk.scan(
        new byte[0],
        readFrom,
        (key, _) -> {
          filter.add(key);
          readFrom = key;
          return --left[0] > 0;
        });
    return left[0] > 0;
  }
}
