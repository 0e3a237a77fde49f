package org.keelrow.keeper.wire;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/**
 * Reads a run of writes in place. Each is a 2-byte key length, a 4-byte value length (-1 to
 * delete), the key and the value, so two runs joined are one run.
 */
public final class Writes {
  /** The longest key, once it is sealed. */
  public static final int MAX_KEY = Records.MAX_KEY + 16;

  /** What a write takes beside its key and value. */
  public static final int HEADER = Short.BYTES + Integer.BYTES;

  private static final int DELETE = -1;
  private static final int SIGNATURE_BYTES = 64;

  /** An account and a kind. */
  private static final int MIN_KEY = 5;

  private final ByteBuffer bytes;
  private int keyAt;
  private int keyLength;
  private int valueLength;

  public Writes(byte[] run) {
    this.bytes = ByteBuffer.wrap(run);
  }

  /** A reader that stands on the write whose {@link #keyAt} this is. */
  public static Writes withKeyAt(byte[] run, int keyAt) {
    Writes write = new Writes(run);
    write.keyAt = keyAt - HEADER;
    var _ = write.next();
    return write;
  }

  public static long size(List<Write> writes) {
    long size = 0;
    for (Write write : writes) {
      byte[] value = write.value();
      size += HEADER + write.key().length + (value == null ? 0 : value.length);
    }
    return size;
  }

  public static byte[] encode(List<Write> writes) {
    ByteBuffer out = ByteBuffer.allocate(Math.toIntExact(size(writes)));
    for (Write write : writes) {
      byte[] key = write.key();
      byte[] value = write.value();
      if (!isKeyLength(key.length)) {
        throw new IllegalArgumentException("a key cannot have " + key.length + " bytes");
      }
      out.putShort((short) key.length).putInt(value == null ? DELETE : value.length).put(key);
      if (value != null) {
        out.put(value);
      }
    }
    return out.array();
  }

  public static List<Write> decode(byte[] run) {
    return new Writes(run).take(Integer.MAX_VALUE);
  }

  /** How many writes a run has. It throws {@link Malformed} unless all are whole. */
  public static int count(byte[] run) {
    int count = 0;
    for (Writes each = new Writes(run); each.next(); ) {
      count++;
    }
    return count;
  }

  /** Returns its argument, or throws {@link Malformed}. */
  static byte[] checked(byte[] run) {
    var _ = count(run);
    return run;
  }

  /** Decodes the next writes, but no more than so many. */
  public List<Write> take(int most) {
    List<Write> writes = new ArrayList<>();
    while (writes.size() < most && next()) {
      writes.add(new Write(key(), value()));
    }
    return writes;
  }

  /** Moves to the next write, if there is one. */
  public boolean next() {
    int at = keyAt + keyLength + Math.max(valueLength, 0);
    int left = bytes.limit() - at;
    if (left == 0) {
      return false;
    }
    Malformed.unless(left >= HEADER, "a write is cut short");
    keyAt = at + HEADER;
    keyLength = bytes.getShort(at);
    valueLength = bytes.getInt(at + Short.BYTES);
    Malformed.unless(isKeyLength(keyLength) && valueLength >= DELETE, "a length is out of range");
    Malformed.unless(Math.max(valueLength, 0) <= left - HEADER - keyLength, "a write is cut short");
    return true;
  }

  public byte[] key() {
    return Arrays.copyOfRange(bytes.array(), keyAt, keyAt + keyLength);
  }

  public byte @Nullable [] value() {
    int at = keyAt + keyLength;
    return valueLength == DELETE ? null : Arrays.copyOfRange(bytes.array(), at, at + valueLength);
  }

  /** Where the run has the key. The value follows it. */
  public int keyAt() {
    return keyAt;
  }

  public int keyLength() {
    return keyLength;
  }

  /** Negative for a deletion. */
  public int valueLength() {
    return valueLength;
  }

  /** Whether the value is long enough for an answer, which has a signature. */
  public boolean mayHoldAnswer() {
    return valueLength >= SIGNATURE_BYTES;
  }

  public int account() {
    return bytes.getInt(keyAt);
  }

  private static boolean isKeyLength(int length) {
    return length >= MIN_KEY && length <= MAX_KEY;
  }
}
