package org.keelrow.protocol.codec;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what {@link Out} wrote. Anything else, however crafted, throws {@link Malformed}. */
public final class In {
  /** The largest amount in cents, so that sums of many amounts cannot overflow. */
  public static final long MAX_CENTS = 1L << 53;

  /** The largest count, which is small enough to add to safely. */
  public static final long MAX_COUNT = 1L << 62;

  private final byte[] bytes;
  private int at;

  public In(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Reads one value that must fill the bytes exactly. */
  public static <T> T decode(byte[] bytes, Function<In, T> reader) {
    return new In(bytes).rest(reader);
  }

  /** Reads one value that must take all the bytes that are left. */
  public <T> T rest(Function<In, T> reader) {
    T value = reader.apply(this);
    Malformed.unless(isDone(), "bytes left over");
    return value;
  }

  /** How many bytes have been read. */
  public int offset() {
    return at;
  }

  /** Steps over the next byte if it is this one, and says whether it was. */
  public boolean skips(int u8) {
    boolean found = !isDone() && Byte.toUnsignedInt(bytes[at]) == u8;
    at += found ? 1 : 0;
    return found;
  }

  public boolean isDone() {
    return at == bytes.length;
  }

  public int u8() {
    Malformed.unless(at < bytes.length, "cut short");
    return bytes[at++] & 0xFF;
  }

  /** Reads the format version that starts a stored, signed or sent value. */
  public In format(int expected) {
    int found = u8();
    if (found != expected) {
      throw new Malformed("format " + found + ", but this release reads format " + expected);
    }
    return this;
  }

  /** Reads a format's number, where this release reads every one up to the latest. */
  public int formatUpTo(int latest) {
    int found = u8();
    if (found < 1 || found > latest) {
      throw new Malformed("format " + found + ", but this release reads formats up to " + latest);
    }
    return found;
  }

  public boolean flag() {
    return upTo(1) == 1;
  }

  /** A height, version number or other count. */
  public long count() {
    return upTo(MAX_COUNT);
  }

  public long cents() {
    return upTo(MAX_CENTS);
  }

  public long signedCents() {
    long value = signed();
    Malformed.unless(value >= -MAX_CENTS && value <= MAX_CENTS, "amount out of range");
    return value;
  }

  /** An account or channel id, or another count that fits an int. */
  public int id() {
    return (int) upTo(Integer.MAX_VALUE);
  }

  public long upTo(long most) {
    long value = at < bytes.length && bytes[at] >= 0 ? bytes[at++] : varint();
    Malformed.unless(value >= 0 && value <= most, "number out of range");
    return value;
  }

  public long signed() {
    long value = varint();
    return (value >>> 1) ^ -(value & 1);
  }

  public long i64() {
    Malformed.unless(bytes.length - at >= 8, "cut short");
    long value = (long) Out.LONG.get(bytes, at);
    at += 8;
    return value;
  }

  public byte[] raw(int length) {
    Malformed.unless(length <= bytes.length - at, "cut short");
    at += length;
    return Arrays.copyOfRange(bytes, at - length, at);
  }

  public byte[] bytes(int longest) {
    return raw((int) upTo(longest));
  }

  public String text(int longestBytes) {
    if (skips(0)) {
      return "";
    }
    byte[] raw = bytes(longestBytes);
    String text = new String(raw, StandardCharsets.UTF_8);
    Malformed.unless(Arrays.equals(raw, text.getBytes(StandardCharsets.UTF_8)), "not UTF-8");
    return text;
  }

  public <E extends Enum<E>> E choice(E[] values) {
    return values[(int) upTo(values.length - 1)];
  }

  public <T> @Nullable T maybe(Function<In, T> reader) {
    return flag() ? reader.apply(this) : null;
  }

  /** Returns a new mutable list. */
  public <T> List<T> list(int longest, Function<In, T> reader) {
    int length = (int) upTo(Math.min(longest, bytes.length - at));
    List<T> values = new ArrayList<>(length);
    for (int i = 0; i < length; i++) {
      values.add(reader.apply(this));
    }
    return values;
  }

  private long varint() {
    long value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      int next = u8();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        Malformed.unless(next != 0 || shift == 0, "padded number");
        Malformed.unless(shift < 63 || next == 1, "number too long");
        return value;
      }
    }
    throw new Malformed("number too long");
  }
}
