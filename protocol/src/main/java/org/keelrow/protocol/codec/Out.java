package org.keelrow.protocol.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Writes the one canonical byte layout in which documents are signed, sent and stored. */
public final class Out {
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private static final int FIRST_BYTES = 128;
  private static final int LARGEST_SPARE = 8192;
  private static final byte[] NONE = {};

  /**
   * The buffer that this thread last finished with. Most values are written, copied or hashed, and
   * dropped, and a fresh buffer for each would push the parties out of the processor's caches.
   */
  private static final ThreadLocal<Spare> SPARE = ThreadLocal.withInitial(Spare::new);

  /** Lending it stores no reference, which would mark a card that other threads mark too. */
  private static final class Spare {
    byte[] buffer = NONE;
    boolean free;
  }

  private byte[] bytes;
  private int size;

  public Out() {
    Spare spare = SPARE.get();
    bytes = spare.free ? spare.buffer : new byte[FIRST_BYTES];
    spare.free = false;
  }

  /** For a value whose size is roughly known. */
  public Out(int expectedBytes) {
    bytes = new byte[expectedBytes];
  }

  public Out u8(int value) {
    room(1);
    bytes[size++] = (byte) value;
    return this;
  }

  public Out flag(boolean value) {
    return u8(value ? 1 : 0);
  }

  /** What {@link In#count} reads. */
  public Out count(long value) {
    return upTo(value, In.MAX_COUNT);
  }

  /**
   * A number from 0 to its reader's limit, seven bits a byte. A greater one fails only in tests and
   * the simulator, since a member that found a way to cause one could otherwise stop a process.
   */
  public Out upTo(long value, long most) {
    if (value < 0) {
      throw new IllegalArgumentException("negative count " + value);
    }
    assert value <= most : "no reader takes the count " + value;
    return value < 0x80 ? u8((int) value) : varint(value);
  }

  public Out signed(long value) {
    return varint((value << 1) ^ (value >> 63));
  }

  public Out i64(long value) {
    room(8);
    LONG.set(bytes, size, value);
    size += 8;
    return this;
  }

  /** Bytes whose length the reader knows. */
  public Out raw(byte[] value) {
    room(value.length);
    System.arraycopy(value, 0, bytes, size, value.length);
    size += value.length;
    return this;
  }

  public Out bytes(byte[] value) {
    return count(value.length).raw(value);
  }

  public Out text(String value) {
    return bytes(value.getBytes(StandardCharsets.UTF_8));
  }

  /** As many whole characters of a text as fit in so many bytes. */
  public static String fitted(String text, int mostBytes) {
    ByteBuffer fitting = ByteBuffer.allocate(mostBytes);
    StandardCharsets.UTF_8.newEncoder().encode(CharBuffer.wrap(text), fitting, true);
    return StandardCharsets.UTF_8.decode(fitting.flip()).toString();
  }

  /** An enum constant by position, so constants of a stored enum are only ever appended. */
  public Out choice(Enum<?> value) {
    return u8(value.ordinal());
  }

  public Out put(Writable value) {
    value.write(this);
    return this;
  }

  public Out maybe(@Nullable Writable value) {
    return value == null ? flag(false) : flag(true).put(value);
  }

  public Out list(Collection<? extends Writable> values) {
    if (values.isEmpty()) {
      return u8(0);
    }
    count(values.size());
    for (Writable value : values) {
      value.write(this);
    }
    return this;
  }

  public Out counts(Collection<? extends Number> values) {
    count(values.size());
    for (Number value : values) {
      count(value.longValue());
    }
    return this;
  }

  public int size() {
    return size;
  }

  public byte[] toBytes() {
    // A full array is never written again, so a value that ends in a long run needs no copy.
    if (size < bytes.length) {
      giveUpBufferFor(Arrays.copyOf(bytes, size));
    }
    return bytes;
  }

  /** Adds what has been written to a digest, and is then empty. */
  public void drainInto(MessageDigest digest) {
    digest.update(bytes, 0, size);
    giveUpBufferFor(NONE);
  }

  private void giveUpBufferFor(byte[] content) {
    if (size < bytes.length && bytes.length <= LARGEST_SPARE) {
      Spare spare = SPARE.get();
      if (spare.buffer != bytes) {
        spare.buffer = bytes;
      }
      spare.free = true;
    }
    bytes = content;
    size = content.length;
  }

  private Out varint(long value) {
    room(10);
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      bytes[size++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    bytes[size++] = (byte) rest;
    return this;
  }

  private void room(int more) {
    if (size + more > bytes.length) {
      grow(more);
    }
  }

  private void grow(int more) {
    bytes = Arrays.copyOf(bytes, Math.max(size + more, bytes.length * 2));
  }
}
