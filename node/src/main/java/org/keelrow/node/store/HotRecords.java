package org.keelrow.node.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/**
 * The last value of each record of one kind, whose ids are addresses, that there is room for.
 * Values lie in large arrays and are rewritten in place, so the collector has nothing to copy. Any
 * thread may call it.
 */
final class HotRecords {
  private static final int PARTS = 64;
  private static final int CHUNK_BYTES = 64 << 10;
  private static final int KEY_BYTES = 37;

  // An entry is its value's length, its key and its value.
  private static final int KEY = Short.BYTES;
  private static final int VALUE = KEY + KEY_BYTES;

  /** Entries are multiples of this, so a record can grow a little where it is. */
  private static final int GRAIN_BYTES = 64;

  private static final int LONGEST_VALUE = 8 << 10;
  private static final int ABSENT = -1;

  /** The other end chooses an address, so it must not know which ones collide. */
  private final long seed = new SecureRandom().nextLong() | 1;

  private final Records.Kind kind;
  private final Part[] parts = new Part[PARTS];

  HotRecords(Records.Kind kind, long mostBytes) {
    this.kind = kind;
    int chunks = Math.clamp(mostBytes / PARTS / CHUNK_BYTES, 1, Integer.MAX_VALUE / CHUNK_BYTES);
    Arrays.setAll(parts, _ -> new Part(chunks));
  }

  /** Null says nothing about whether the record exists. */
  byte @Nullable [] find(byte[] key) {
    if (!isKept(key)) {
      return null;
    }
    long hash = hash(key);
    return partOf(hash).find(hash, key);
  }

  /** It must be given every write, in order. */
  void put(Write write) {
    if (isKept(write.key())) {
      long hash = hash(write.key());
      partOf(hash).put(hash, write.key(), write.value());
    }
  }

  /** Keeps a value that was read elsewhere, if no {@link #put} can have overtaken the read. */
  void offer(byte[] key, byte[] value, BooleanSupplier isStillLast) {
    if (isKept(key)) {
      long hash = hash(key);
      Part part = partOf(hash);
      synchronized (part) {
        if (isStillLast.getAsBoolean()) {
          part.put(hash, key, value);
        }
      }
    }
  }

  private boolean isKept(byte[] key) {
    return key.length == KEY_BYTES && key[Integer.BYTES] == kind.ordinal();
  }

  private long hash(byte[] key) {
    ByteBuffer bytes = ByteBuffer.wrap(key);
    return (bytes.getLong(KEY_BYTES - Long.BYTES) + bytes.getInt(0)) * seed;
  }

  private Part partOf(long hash) {
    return parts[(int) Math.unsignedMultiplyHigh(hash, PARTS)];
  }

  /** When a part is full it forgets everything, and fills again with what is written from then. */
  private static final class Part {
    private final int mostChunks;
    private final List<ByteBuffer> chunks = new ArrayList<>();
    private final Long2IntOpenHashMap addresses = new Long2IntOpenHashMap();

    /** By size in grains, the entries that records have left. */
    private final IntArrayList[] vacant = new IntArrayList[grains(LONGEST_VALUE) + 1];

    private int end;

    Part(int mostChunks) {
      this.mostChunks = mostChunks;
      addresses.defaultReturnValue(ABSENT);
      Arrays.setAll(vacant, _ -> new IntArrayList());
    }

    synchronized byte @Nullable [] find(long hash, byte[] key) {
      int address = addresses.get(hash);
      if (address == ABSENT) {
        return null;
      }
      byte[] chunk = chunks.get(address / CHUNK_BYTES).array();
      int at = address % CHUNK_BYTES;
      return Arrays.equals(chunk, at + KEY, at + VALUE, key, 0, KEY_BYTES)
          ? Arrays.copyOfRange(chunk, at + VALUE, at + VALUE + length(address))
          : null;
    }

    synchronized void put(long hash, byte[] key, byte @Nullable [] value) {
      int old = addresses.remove(hash);
      if (old != ABSENT) {
        vacant[grains(length(old))].push(old);
      }
      if (value != null && value.length <= LONGEST_VALUE) {
        int address = allocate(grains(value.length));
        int at = address % CHUNK_BYTES;
        ByteBuffer chunk = chunks.get(address / CHUNK_BYTES);
        chunk.putShort(at, (short) value.length).put(at + KEY, key).put(at + VALUE, value);
        addresses.put(hash, address);
      }
    }

    private int length(int address) {
      return chunks.get(address / CHUNK_BYTES).getShort(address % CHUNK_BYTES);
    }

    private int allocate(int grains) {
      if (!vacant[grains].isEmpty()) {
        return vacant[grains].popInt();
      }
      int bytes = grains * GRAIN_BYTES;
      if (end % CHUNK_BYTES + bytes > CHUNK_BYTES) {
        end += CHUNK_BYTES - end % CHUNK_BYTES;
      }
      if (end / CHUNK_BYTES == mostChunks) {
        addresses.clear();
        Arrays.stream(vacant).forEach(IntArrayList::clear);
        end = 0;
      } else if (end / CHUNK_BYTES == chunks.size()) {
        chunks.add(ByteBuffer.allocate(CHUNK_BYTES));
      }
      end += bytes;
      return end - bytes;
    }

    private static int grains(int valueLength) {
      return Math.ceilDiv(VALUE + valueLength, GRAIN_BYTES);
    }
  }
}
