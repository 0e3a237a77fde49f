package org.keelrow.keeper.disk;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.store.Records;

/**
 * Finds the values in a tail that may hold an answer. It takes 8 bytes for each, which is under an
 * eighth of the entries' own, however small their writes are. Any thread may read it.
 */
final class TailIndex {
  static final TailIndex EMPTY = new TailIndex(List.of());

  /** A party's answers only rise, so its earlier ones add nothing to so many later ones. */
  static final int MOST_VALUES = 64;

  private final List<Entry> tail;

  /** Secret, so that a log cannot choose keys with one hash. */
  private final long factor = ThreadLocalRandom.current().nextLong() | 1;

  /** Where each entry's writes would start if they were joined, with a byte between them. */
  private final int[] starts;

  /** In order, each key's hash above the place of its write. */
  private final long[] places;

  TailIndex(List<Entry> tail) {
    this.tail = tail;
    starts = new int[tail.size() + 1];
    LongStream.Builder found = LongStream.builder();
    for (int i = 0; i < tail.size(); i++) {
      byte[] run = tail.get(i).writes();
      for (Writes each = new Writes(run); each.next(); ) {
        if (each.mayHoldAnswer()) {
          found.add(hash(each.key()) + starts[i] + each.keyAt());
        }
      }
      starts[i + 1] = starts[i] + run.length + 1;
    }
    places = found.build().toArray();
    Arrays.sort(places);
  }

  /** The latest values of a key, oldest first. */
  List<byte[]> values(byte[] key) {
    List<byte[]> values = new ArrayList<>();
    long hash = hash(key);
    int last = -Arrays.binarySearch(places, hash + Integer.MAX_VALUE) - 2;
    for (int i = last; i >= 0 && places[i] >= hash && values.size() < MOST_VALUES; i--) {
      int place = (int) places[i];
      int entry = -Arrays.binarySearch(starts, place) - 2;
      Writes write = Writes.withKeyAt(tail.get(entry).writes(), place - starts[entry]);
      if (Arrays.equals(write.key(), key) && write.value() instanceof byte[] value) {
        values.addFirst(value);
      }
    }
    return values;
  }

  /**
   * The last write of each record of notices, for up to so many records. It reads the whole tail.
   */
  Map<Blob, Writes> notices(int most) {
    Map<Blob, Writes> last = new HashMap<>();
    for (Entry entry : tail) {
      for (Writes each = new Writes(entry.writes()); each.next(); ) {
        byte[] key = each.key();
        if (Records.holdsNotices(key) && (last.size() < most || last.containsKey(new Blob(key)))) {
          last.put(new Blob(key), Writes.withKeyAt(entry.writes(), each.keyAt()));
        }
      }
    }
    return last;
  }

  private long hash(byte[] key) {
    long hash = factor;
    for (byte each : key) {
      hash = (Long.rotateLeft(hash, 29) ^ each) * factor;
    }
    return hash >> Integer.SIZE << Integer.SIZE;
  }
}
