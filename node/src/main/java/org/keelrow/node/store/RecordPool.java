package org.keelrow.node.store;

import static java.lang.invoke.MethodHandles.byteArrayViewVarHandle;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.seal.StateDigest.Member;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Records.Kind;
import org.keelrow.protocol.store.Write;

/**
 * The last value of each record that there is room for. Values lie in large arrays and are
 * rewritten in place, so the collector has nothing to copy. Any thread may call it.
 */
final class RecordPool {
  private static final int PARTS = 64;
  private static final int CHUNK_BYTES = 64 << 10;

  // An entry is the length of its key, that of its value, its member's bytes or 0, its key, its
  // member's hash if it has one, and its value. A chunk's entries end at one with no key.
  private static final int VALUE_LENGTH = 2;
  private static final int MEMBER_BYTES = 4;
  private static final int KEY = 6;
  private static final int HASH_BYTES = 32;

  /** Entries are multiples of this, so that a place fits many records. */
  private static final int GRAIN_BYTES = 32;

  private static final int LONGEST_ENTRY = 8 << 10;
  private static final int ABSENT = Places.ABSENT;
  private static final VarHandle SHORT =
      byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG = byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final long seed;
  private final Part[] parts = new Part[PARTS];
  private final AtomicLong bytes = new AtomicLong();

  /** The other end chooses an address, so it must not know which ones collide. */
  RecordPool(long mostBytes) {
    this(mostBytes, new SecureRandom().nextLong() | 1);
  }

  RecordPool(long mostBytes, long seed) {
    this.seed = seed;
    Arrays.setAll(parts, _ -> new Part());
    resize(mostBytes);
  }

  /** Null says nothing about whether the record exists. */
  byte @Nullable [] find(byte[] key) {
    long hash = hash(key);
    return partOf(hash).find(hash, key);
  }

  @Nullable Member memberOf(byte[] key) {
    long hash = hash(key);
    return partOf(hash).memberOf(hash, key);
  }

  /** It must be given every write, in order. */
  void put(Write write, @Nullable Member member) {
    long hash = hash(write.key());
    partOf(hash).put(hash, write.key(), write.value(), member);
  }

  /** Keeps a value that was read elsewhere, if no {@link #put} can have overtaken the read. */
  void offer(byte[] key, byte[] value, BooleanSupplier isStillLast) {
    long hash = hash(key);
    Part part = partOf(hash);
    synchronized (part) {
      if (isStillLast.getAsBoolean()) {
        part.put(hash, key, value, null);
      }
    }
  }

  /** How much of the heap its arrays take. */
  long bytes() {
    return bytes.get();
  }

  void resize(long mostBytes) {
    int chunks = Math.clamp(mostBytes / PARTS / CHUNK_BYTES, 1, Integer.MAX_VALUE / CHUNK_BYTES);
    for (Part part : parts) {
      part.resize(chunks);
    }
  }

  /** A contract is read with its terms, so their hashes differ only in the last bit. */
  private long hash(byte[] key) {
    int kind = key[Integer.BYTES];
    boolean isTerms = kind == Kind.TERMS.ordinal();
    long hash = mix(Records.account(key), (long) (isTerms ? Kind.CONTRACT.ordinal() : kind) << 32);
    int at = Integer.BYTES + 1;
    for (; at + Long.BYTES <= key.length; at += Long.BYTES) {
      hash = mix(hash, (long) LONG.get(key, at));
    }
    for (; at < key.length; at++) {
      hash = mix(hash, key[at]);
    }
    return mix(hash, key.length) & ~1L | (isTerms ? 1 : 0);
  }

  private long mix(long hash, long word) {
    return ((hash ^ word) * seed) ^ Math.multiplyHigh(hash ^ word, seed);
  }

  private static int lengthAt(byte[] chunk, int at) {
    return (short) SHORT.get(chunk, at);
  }

  private static long wordOf(byte[] chunk, int at, int word) {
    return (long) LONG.get(chunk, at + word * Long.BYTES);
  }

  private Part partOf(long hash) {
    return parts[(int) Math.unsignedMultiplyHigh(hash, PARTS)];
  }

  private static int valueAt(byte[] chunk, int at) {
    return at
        + KEY
        + lengthAt(chunk, at)
        + (lengthAt(chunk, at + MEMBER_BYTES) > 0 ? HASH_BYTES : 0);
  }

  private static int grains(byte[] chunk, int at) {
    return Math.ceilDiv(valueAt(chunk, at) - at + lengthAt(chunk, at + VALUE_LENGTH), GRAIN_BYTES);
  }

  /** When a part is full it empties its chunks in turn. */
  private final class Part {
    private final List<byte[]> chunks = new ArrayList<>();
    private final Places addresses = new Places();

    /** By size in grains, the entries that records have left. */
    private final IntArrayList[] vacant = new IntArrayList[LONGEST_ENTRY / GRAIN_BYTES + 1];

    private int mostChunks;
    private int filling;
    private int filled = CHUNK_BYTES;

    Part() {
      Arrays.setAll(vacant, _ -> new IntArrayList());
    }

    synchronized byte @Nullable [] find(long hash, byte[] key) {
      int address = addressOf(hash, key);
      if (address == ABSENT) {
        return null;
      }
      byte[] chunk = chunks.get(address / CHUNK_BYTES);
      int at = address % CHUNK_BYTES;
      int from = valueAt(chunk, at);
      return Arrays.copyOfRange(chunk, from, from + lengthAt(chunk, at + VALUE_LENGTH));
    }

    synchronized @Nullable Member memberOf(long hash, byte[] key) {
      int address = addressOf(hash, key);
      if (address == ABSENT) {
        return null;
      }
      byte[] chunk = chunks.get(address / CHUNK_BYTES);
      int at = address % CHUNK_BYTES;
      int sealedBytes = lengthAt(chunk, at + MEMBER_BYTES);
      int from = at + KEY + key.length;
      return sealedBytes == 0
          ? null
          : new Member(
              new Hash(
                  wordOf(chunk, from, 0),
                  wordOf(chunk, from, 1),
                  wordOf(chunk, from, 2),
                  wordOf(chunk, from, 3)),
              sealedBytes);
    }

    synchronized void put(long hash, byte[] key, byte @Nullable [] value, @Nullable Member member) {
      int old = addresses.remove((int) hash);
      if (old != ABSENT) {
        vacant[grains(chunks.get(old / CHUNK_BYTES), old % CHUNK_BYTES)].push(old);
      }
      int header = KEY + key.length + (member == null ? 0 : HASH_BYTES);
      if (value == null || header + value.length > LONGEST_ENTRY) {
        return;
      }
      int address = allocate(Math.ceilDiv(header + value.length, GRAIN_BYTES));
      ByteBuffer entry =
          ByteBuffer.wrap(chunks.get(address / CHUNK_BYTES)).position(address % CHUNK_BYTES);
      entry.putShort((short) key.length).putShort((short) value.length);
      entry.putShort((short) (member == null ? 0 : member.bytes())).put(key);
      if (member != null) {
        entry.put(member.hash().encode());
      }
      entry.put(value);
      addresses.put((int) hash, address);
    }

    synchronized void resize(int most) {
      mostChunks = most;
      while (chunks.size() > most) {
        empty(chunks.size() - 1);
        chunks.removeLast();
        bytes.addAndGet(-CHUNK_BYTES);
      }
      filled = filling < most ? filled : CHUNK_BYTES;
    }

    private int addressOf(long hash, byte[] key) {
      int address = addresses.get((int) hash);
      if (address == ABSENT) {
        return ABSENT;
      }
      byte[] chunk = chunks.get(address / CHUNK_BYTES);
      int at = address % CHUNK_BYTES;
      int end = at + KEY + lengthAt(chunk, at);
      return Arrays.equals(chunk, at + KEY, end, key, 0, key.length) ? address : ABSENT;
    }

    private int allocate(int grains) {
      if (!vacant[grains].isEmpty()) {
        return vacant[grains].popInt();
      }
      if (filled + grains * GRAIN_BYTES >= CHUNK_BYTES) {
        beginChunk();
      }
      int address = filling * CHUNK_BYTES + filled;
      filled += grains * GRAIN_BYTES;
      SHORT.set(chunks.get(filling), filled, (short) 0);
      return address;
    }

    private void beginChunk() {
      if (chunks.size() < mostChunks) {
        filling = chunks.size();
        chunks.add(new byte[CHUNK_BYTES]);
        bytes.addAndGet(CHUNK_BYTES);
      } else {
        filling = (filling + 1) % chunks.size();
        empty(filling);
      }
      filled = 0;
    }

    private void empty(int number) {
      byte[] chunk = chunks.get(number);
      boolean[] swept = new boolean[vacant.length];
      for (int at = 0; lengthAt(chunk, at) > 0; at += grains(chunk, at) * GRAIN_BYTES) {
        byte[] key = Arrays.copyOfRange(chunk, at + KEY, at + KEY + lengthAt(chunk, at));
        int grains = grains(chunk, at);
        int tag = (int) hash(key);
        if (addresses.get(tag) == number * CHUNK_BYTES + at) {
          addresses.remove(tag);
        } else if (!swept[grains]) {
          swept[grains] = true;
          vacant[grains].removeIf((int address) -> address / CHUNK_BYTES == number);
        }
      }
    }
  }
}
