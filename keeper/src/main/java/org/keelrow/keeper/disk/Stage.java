package org.keelrow.keeper.disk;

import static java.lang.invoke.MethodHandles.byteArrayViewVarHandle;

import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.protocol.store.Write;

/**
 * The last write of each key, gathered until there are enough for a file of the {@link Database}.
 *
 * <p>It is a hash table over a few large arrays that are used again and again. A write costs no
 * object, so the collector has nothing to copy, and a rewrite that fits takes the old one's place.
 */
final class Stage {
  /** Takes one record, which is a space and a key, and then the value. */
  interface Visitor {
    /** A negative {@code valueLength} is a deletion. */
    void visit(byte[] bytes, int at, int keyLength, int valueLength);
  }

  private static final VarHandle INT = byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG = byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** An address is a chunk's number, and then this many bits of offset. */
  private static final int CHUNK_BITS = 20;

  private static final int CHUNK_BYTES = 1 << CHUNK_BITS;

  private static final int INDEX_BITS = 28;
  private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;

  // A record is three lengths, its space, its key and room for its value.
  private static final int ROOM = 0;
  private static final int VALUE_LENGTH = 4;
  private static final int KEY_LENGTH = 8;
  private static final int SPACE = 12;
  private static final int KEY = 16;

  /** Nodes choose the keys, so they must not know which ones collide. */
  private final long seed = new SecureRandom().nextLong() | 1;

  private final List<byte[]> chunks = new ArrayList<>();
  private final Deque<byte[]> spareChunks = new ArrayDeque<>();

  /** A tag in the high half and an address in the low, or 0. See {@link #tag}. */
  private long[] slots = new long[1 << 10];

  private int records;
  private int chunkUsed = CHUNK_BYTES;
  private volatile long bytes;

  /** How much it holds, counting values that were outgrown. From any thread. */
  long bytes() {
    return bytes;
  }

  void add(int space, byte[] run) {
    long grown = 0;
    for (Writes each = new Writes(run); each.next(); ) {
      grown += put(space, run, each.keyAt(), each.keyLength(), each.valueLength());
    }
    bytes = bytes() + grown;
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

  /** Visits the records of one {@link Family} in the order of their spaces and keys. */
  void visitSorted(int family, Visitor visitor) {
    int[] addresses =
        Arrays.stream(slots)
            .filter(slot -> slot != 0 && ((slot >>> 60) & (Family.COUNT - 1)) == family)
            .mapToInt(slot -> (int) slot)
            .toArray();
    long[] order = LongStream.range(0, addresses.length).toArray();
    sort(order, 0, order.length, addresses, 0);
    for (long each : order) {
      int address = addresses[(int) each & INDEX_MASK];
      byte[] chunk = chunk(address);
      int at = offset(address);
      int keyLength = Integer.BYTES + (int) INT.get(chunk, at + KEY_LENGTH);
      visitor.visit(chunk, at + SPACE, keyLength, (int) INT.get(chunk, at + VALUE_LENGTH));
    }
  }

  void clear() {
    chunks.stream().filter(chunk -> chunk.length == CHUNK_BYTES).forEach(spareChunks::push);
    chunks.clear();
    Arrays.fill(slots, 0);
    records = 0;
    chunkUsed = CHUNK_BYTES;
    bytes = 0;
  }

  /** Returns how many bytes it took. */
  private int put(int space, byte[] from, int keyAt, int keyLength, int valueLength) {
    int room = Math.max(valueLength, 0);
    int tag = tag(space, from, keyAt, keyLength);
    int index = probe(tag, space, from, keyAt, keyLength);
    long slot = slots[index];
    int taken = 0;
    if (slot == 0 || (int) INT.get(chunk(slot), offset(slot) + ROOM) < room) {
      records += slot == 0 ? 1 : 0;
      taken = KEY + keyLength + room;
      slot = (long) tag << 32 | Integer.toUnsignedLong(allocate(taken));
      slots[index] = slot;
      INT.set(chunk(slot), offset(slot) + ROOM, room);
      INT.set(chunk(slot), offset(slot) + KEY_LENGTH, keyLength);
      INT.set(chunk(slot), offset(slot) + SPACE, space);
    }
    INT.set(chunk(slot), offset(slot) + VALUE_LENGTH, valueLength);
    System.arraycopy(from, keyAt, chunk(slot), offset(slot) + KEY, keyLength + room);
    if (records > slots.length / 2) {
      grow();
    }
    return taken;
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

  /** A set bit, three bits of family, and a hash. */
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
    return 1 << 31 | Family.of(from, keyAt, keyLength) << 28 | (int) mix(hash, rest) >>> 4;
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

  private int allocate(int length) {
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
   * Sorts records whose first {@code depth} bytes are equal, by the next four and then the rest.
   * Each number in {@code order} has those bytes above an index of {@code addresses}.
   */
  private void sort(long[] order, int from, int to, int[] addresses, int depth) {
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
        sort(order, first, end, addresses, depth + Integer.BYTES);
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
