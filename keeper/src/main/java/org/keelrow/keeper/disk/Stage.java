package org.keelrow.keeper.disk;

import static java.lang.invoke.MethodHandles.byteArrayViewVarHandle;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/**
 * The last write of each key, gathered until there are enough for a file of the {@link Database}.
 *
 * <p>It is a hash table over a few large arrays that are used again and again. A write costs no
 * object, so the collector has nothing to copy, and a place that a record has left is used again.
 */
final class Stage {
  /** Takes one record, which is a space and a key, and then the value. */
  interface Visitor {
    /** A negative {@code valueLength} is a deletion. */
    void visit(byte[] bytes, int at, int keyLength, int valueLength);

    default Visitor and(Visitor next) {
      return (bytes, at, keyLength, valueLength) -> {
        visit(bytes, at, keyLength, valueLength);
        next.visit(bytes, at, keyLength, valueLength);
      };
    }
  }

  private static final VarHandle INT = byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG = byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** An address is a chunk's number, and then this many bits of offset. */
  private static final int CHUNK_BITS = 20;

  private static final int CHUNK_BYTES = 1 << CHUNK_BITS;

  private static final int INDEX_BITS = 28;
  private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;

  // A record is two lengths, its space, its key and its value.
  private static final int VALUE_LENGTH = 0;
  private static final int KEY_LENGTH = 4;
  private static final int SPACE = 8;
  private static final int KEY = 12;

  /** Places are multiples of this, so that one fits many records. */
  private static final int GRAIN = 16;

  /** A place of this many grains or more is not used again. */
  private static final int SIZES = 4096;

  /** A table that has just grown has four slots for each record. */
  private static final int SLOT_BYTES = 4 * Long.BYTES;

  private static final int NONE = -1;

  /** Nodes choose the keys, so they must not know which ones collide. */
  private final long seed = new SecureRandom().nextLong() | 1;

  private final List<byte[]> chunks = new ArrayList<>();
  private final Deque<byte[]> spareChunks = new ArrayDeque<>();

  /** A tag in the high half and an address in the low, or 0. See {@link #tag}. */
  private long[] slots = new long[1 << 10];

  /** By size in grains, the first vacant place. Each holds the address of the next. */
  private final int[] vacant = new int[SIZES];

  private final Int2LongOpenHashMap latestBySpace = new Int2LongOpenHashMap();

  private long latest;
  private int records;
  private int chunkUsed;
  private long taken;
  private volatile long bytes;

  Stage() {
    clear();
  }

  /** How much it holds, counting its table and vacant places. From any thread. */
  long bytes() {
    return bytes;
  }

  /** About the bytes of the latest values in a space. */
  long bytes(int space) {
    return latestBySpace.get(space);
  }

  void add(int space, byte[] run) {
    long before = latest;
    for (Writes each = new Writes(run); each.next(); ) {
      put(space, run, each.keyAt(), each.keyLength(), each.valueLength());
    }
    latestBySpace.addTo(space, latest - before);
    bytes = taken + (long) SLOT_BYTES * records;
  }

  /** The last write of a key, if there is one here. */
  @Nullable Write find(int space, byte[] key) {
    long slot = slots[probe(tag(space, key, 0, key.length), space, key, 0, key.length)];
    if (slot == 0) {
      return null;
    }
    byte[] chunk = chunk(slot);
    int length = (int) INT.get(chunk, offset(slot) + VALUE_LENGTH);
    int at = offset(slot) + KEY + key.length;
    return new Write(key, length < 0 ? null : Arrays.copyOfRange(chunk, at, at + length));
  }

  /** Adds the keys of the notices that it holds, by space. */
  void addNoticeKeys(Map<Integer, List<byte[]>> keys) {
    for (long slot : slots) {
      if (isIn(Family.CHANNELS, slot)) {
        byte[] chunk = chunk(slot);
        int at = offset(slot);
        byte[] key =
            Arrays.copyOfRange(chunk, at + KEY, at + KEY + (int) INT.get(chunk, at + KEY_LENGTH));
        if (Records.holdsNotices(key) && (int) INT.get(chunk, at + VALUE_LENGTH) >= 0) {
          keys.computeIfAbsent((int) INT.get(chunk, at + SPACE), _ -> new ArrayList<>()).add(key);
        }
      }
    }
  }

  private static boolean isIn(int family, long slot) {
    return (0x10 | family) == slot >>> 59;
  }

  /** Visits the records of one {@link Family} in the order of their spaces and keys. */
  void visitSorted(int family, Visitor visitor) {
    IntArrayList addresses = new IntArrayList();
    for (long slot : slots) {
      if (isIn(family, slot)) {
        addresses.add((int) slot);
      }
    }
    long[] order = LongStream.range(0, addresses.size()).toArray();
    visitSorted(order, 0, order.length, addresses.elements(), 0, visitor);
  }

  void clear() {
    chunks.stream().filter(chunk -> chunk.length == CHUNK_BYTES).forEach(spareChunks::push);
    chunks.clear();
    Arrays.fill(slots, 0);
    Arrays.fill(vacant, NONE);
    latestBySpace.clear();
    records = 0;
    chunkUsed = CHUNK_BYTES;
    taken = 0;
    bytes = 0;
  }

  private void put(int space, byte[] from, int keyAt, int keyLength, int valueLength) {
    int tag = tag(space, from, keyAt, keyLength);
    int index = probe(tag, space, from, keyAt, keyLength);
    if (slots[index] == 0) {
      records++;
    } else {
      vacate((int) slots[index], keyLength);
    }
    int address = allocate(grains(keyLength, valueLength));
    slots[index] = (long) tag << 32 | Integer.toUnsignedLong(address);
    byte[] chunk = chunk(address);
    int at = offset(address);
    INT.set(chunk, at + VALUE_LENGTH, valueLength);
    INT.set(chunk, at + KEY_LENGTH, keyLength);
    INT.set(chunk, at + SPACE, space);
    System.arraycopy(from, keyAt, chunk, at + KEY, keyLength + Math.max(valueLength, 0));
    if (records > slots.length / 2) {
      grow();
    }
  }

  private static int grains(int keyLength, int valueLength) {
    return Math.ceilDiv(KEY + keyLength + Math.max(valueLength, 0), GRAIN);
  }

  private void vacate(int address, int keyLength) {
    int grains = grains(keyLength, (int) INT.get(chunk(address), offset(address) + VALUE_LENGTH));
    latest -= (long) grains * GRAIN;
    if (grains < SIZES) {
      INT.set(chunk(address), offset(address), vacant[grains]);
      vacant[grains] = address;
    }
  }

  /** The index of the key's slot, or of the free one where it belongs. */
  private int probe(int tag, int space, byte[] from, int keyAt, int keyLength) {
    for (int index = tag & mask(); ; index = (index + 1) & mask()) {
      long slot = slots[index];
      if (slot == 0) {
        return index;
      }
      if ((int) (slot >> 32) == tag) {
        byte[] chunk = chunk(slot);
        int at = offset(slot);
        int end = at + KEY + (int) INT.get(chunk, at + KEY_LENGTH);
        if ((int) INT.get(chunk, at + SPACE) == space
            && Arrays.equals(chunk, at + KEY, end, from, keyAt, keyAt + keyLength)) {
          return index;
        }
      }
    }
  }

  /** A set bit, four bits of family, and a hash. */
  private int tag(int space, byte[] from, int keyAt, int keyLength) {
    long hash = mix(seed + space, keyLength);
    int at = keyAt;
    for (; at + Long.BYTES <= keyAt + keyLength; at += Long.BYTES) {
      hash = mix(hash, (long) LONG.get(from, at));
    }
    long rest = 0;
    for (; at < keyAt + keyLength; at++) {
      rest = rest << 8 | (from[at] & 0xFF);
    }
    return 1 << 31 | Family.of(from, keyAt, keyLength) << 27 | (int) mix(hash, rest) >>> 5;
  }

  private long mix(long hash, long word) {
    return ((hash ^ word) * seed) ^ Math.multiplyHigh(hash ^ word, seed);
  }

  private void grow() {
    long[] old = slots;
    slots = new long[2 * old.length];
    for (long slot : old) {
      if (slot != 0) {
        int index = (int) (slot >> 32) & mask();
        while (slots[index] != 0) {
          index = (index + 1) & mask();
        }
        slots[index] = slot;
      }
    }
  }

  private int allocate(int grains) {
    latest += (long) grains * GRAIN;
    if (grains < SIZES && vacant[grains] != NONE) {
      int address = vacant[grains];
      vacant[grains] = (int) INT.get(chunk(address), offset(address));
      return address;
    }
    int length = grains * GRAIN;
    taken += length;
    if (length > CHUNK_BYTES - chunkUsed) {
      boolean reuse = length <= CHUNK_BYTES && !spareChunks.isEmpty();
      chunks.add(reuse ? spareChunks.pop() : new byte[Math.max(length, CHUNK_BYTES)]);
      chunkUsed = 0;
    }
    int address = (chunks.size() - 1) << CHUNK_BITS | chunkUsed;
    chunkUsed += length;
    return address;
  }

  private int mask() {
    return slots.length - 1;
  }

  private byte[] chunk(long slot) {
    return chunks.get((int) slot >>> CHUNK_BITS);
  }

  private static int offset(long slot) {
    return (int) slot & (CHUNK_BYTES - 1);
  }

  /**
   * Visits records whose first {@code depth} bytes are equal, sorted by the next four and then the
   * rest. Each number in {@code order} has those bytes above an index of {@code addresses}.
   */
  private void visitSorted(
      long[] order, int from, int to, int[] addresses, int depth, Visitor visitor) {
    for (int i = from; i < to; i++) {
      int index = (int) order[i] & INDEX_MASK;
      order[i] = digit(addresses[index], depth) << INDEX_BITS | index;
    }
    Arrays.sort(order, from, to);
    for (int first = from, end; first < to; first = end) {
      end = first + 1;
      while (end < to && order[end] >>> INDEX_BITS == order[first] >>> INDEX_BITS) {
        end++;
      }
      if (end - first > 1) {
        visitSorted(order, first, end, addresses, depth + Integer.BYTES, visitor);
      } else {
        int address = addresses[(int) order[first] & INDEX_MASK];
        byte[] chunk = chunk(address);
        int at = offset(address);
        int keyLength = Integer.BYTES + (int) INT.get(chunk, at + KEY_LENGTH);
        visitor.visit(chunk, at + SPACE, keyLength, (int) INT.get(chunk, at + VALUE_LENGTH));
      }
    }
  }

  /** Four bytes of a space and key, and then how many of them it has, so a shorter one is first. */
  private long digit(int address, int depth) {
    byte[] chunk = chunk(address);
    int at = offset(address);
    int left = Integer.BYTES + (int) INT.get(chunk, at + KEY_LENGTH) - depth;
    long digit = 0;
    for (int i = 0; i < Integer.BYTES; i++) {
      digit = digit << 8 | (i < left ? chunk[at + SPACE + depth + i] & 0xFF : 0);
    }
    return digit << 3 | Math.min(left, Integer.BYTES);
  }
}
