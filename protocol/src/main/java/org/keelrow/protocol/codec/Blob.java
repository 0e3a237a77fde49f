package org.keelrow.protocol.codec;

import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Immutable bytes that compare by value. Nobody writes to the array after wrapping it. */
public record Blob(byte[] bytes) implements Writable {
  public static final Blob EMPTY = new Blob(new byte[0]);

  public static Blob read(In in, int longest) {
    return new Blob(in.bytes(longest));
  }

  public int size() {
    return bytes.length;
  }

  @Override
  public void write(Out out) {
    out.bytes(bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Blob blob && Arrays.equals(bytes, blob.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(bytes);
  }
}
