package org.keelrow.node.store;

import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/**
 * Tells that the disk has no record of a request id, without reading it. Every command looks its id
 * up, and nearly all are new.
 *
 * <p>A Bloom filter forgets nothing, so a full one is replaced by another, which is filled from the
 * disk a little after each write. Until the first is filled, every id must be read.
 */
final class RequestFilter {
  static final int SMALLEST = 1 << 20;

  /** About 30 MB. With more ids than this, more of the new ones are read. */
  private static final int LARGEST = 1 << 25;

  /** A seek costs about as much as reading this many records. */
  private static final int SEEK = 32;

  private final Store disk;
  private final int smallest;
  private volatile @Nullable Generation current;

  // Used by the writer only.
  private @Nullable Generation next;
  private byte[] readFrom = {};

  /** About how many ids the disk had when it was last read. */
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
      keys.put(key);
      count++;
    }
  }

  /**
   * @param smallest how many ids the first filter is made for
   */
  RequestFilter(Store disk, int smallest) {
    this.disk = disk;
    this.smallest = smallest;
    this.next = new Generation(smallest);
  }

  /** False says nothing about whether the record exists. Any thread may call it. */
  boolean isAbsent(byte[] key) {
    Generation known = current;
    return known != null && isRequest(key) && !known.keys.mightContain(key);
  }

  /** One thread must give it all writes, once they are on the disk and before they are sought. */
  void onWritten(List<Write> writes) {
    Generation known = current;
    for (Write write : writes) {
      if (write.value() != null && isRequest(write.key())) {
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
    if (next != null && fill(next, 8 * SEEK + 2L * writes.size())) {
      stored = next.count;
      current = next;
      next = null;
      readFrom = new byte[0];
    }
  }

  /** Reads on for about so many records, and says whether it has come to the end. */
  private boolean fill(Generation filter, long records) {
    var reader =
        new BiPredicate<byte[], byte[]>() {
          long left = records;
          boolean stopped;

          @Override
          public boolean test(byte[] key, byte[] value) {
            if (isRequest(key) && left-- > 0) {
              filter.add(key);
              return true;
            }
            readFrom = firstRequestFrom(key);
            stopped = true;
            return false;
          }
        };
    do {
      reader.stopped = false;
      disk.scan(new byte[0], readFrom, reader);
      reader.left -= SEEK;
    } while (reader.stopped && reader.left > 0);
    return !reader.stopped;
  }

  private static byte[] firstRequestFrom(byte[] key) {
    int ahead = Integer.signum(key[Integer.BYTES] - Records.Kind.REQUEST.ordinal());
    return ahead == 0
        ? key
        : Records.prefix(Records.account(key) + Math.max(0, ahead), Records.Kind.REQUEST);
  }

  private static boolean isRequest(byte[] key) {
    return key[Integer.BYTES] == Records.Kind.REQUEST.ordinal();
  }
}
