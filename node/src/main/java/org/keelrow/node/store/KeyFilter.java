package org.keelrow.node.store;

import com.google.common.hash.Hashing;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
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
  private static final int KEYS_A_WORD = 6;
  private static final int BITS_A_KEY = 4;

  /** About 45 MB. With more keys than this, more of the new ones are read. */
  private static final int LARGEST = 1 << 25;

  /** How many records are read after each write, besides two for each that it had. */
  private static final int LEAST_READ = 256;

  private final Store disk;
  private final long smallest;
  private volatile @Nullable Generation current;

  // Used by the writer only.
  private @Nullable Generation next;
  private byte[] readFrom = {};

  /** About how many keys the disk had when it was last read. */
  private long stored;

  /** All the bits of a key are in one word, so that it costs one miss of the processor's cache. */
  private static final class Generation {
    final AtomicLongArray words;
    final long room;
    long count;

    Generation(long room) {
      this.words = new AtomicLongArray((int) Math.min(room, LARGEST) / KEYS_A_WORD + 1);
      this.room = room;
    }

    void add(byte[] key) {
      long hash = hash(key);
      if (!mayHave(hash)) {
        words.setRelease(wordOf(hash), words.get(wordOf(hash)) | bitsOf(hash));
        count++;
      }
    }

    boolean mayHave(long hash) {
      return (~words.get(wordOf(hash)) & bitsOf(hash)) == 0;
    }

    private int wordOf(long hash) {
      return (int) Math.unsignedMultiplyHigh(hash, words.length());
    }

    private static long bitsOf(long hash) {
      long bits = 0;
      for (int i = 0; i < BITS_A_KEY; i++) {
        bits |= 1L << (hash >>> (6 * i));
      }
      return bits;
    }
  }

  /**
   * @param smallest how many keys the first filter is made for
   */
  KeyFilter(Store disk, long smallest) {
    this.disk = disk;
    this.smallest = smallest;
    this.next = new Generation(smallest);
  }

  /** False says nothing about whether the record exists. Any thread may call it. */
  boolean isAbsent(byte[] key) {
    Generation known = current;
    return known != null && !known.mayHave(hash(key));
  }

  static long hash(byte[] key) {
    return Hashing.farmHashFingerprint64().hashBytes(key).asLong();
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
