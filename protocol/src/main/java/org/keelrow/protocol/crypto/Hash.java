package org.keelrow.protocol.crypto;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/** A SHA-256 value: an address, a Merkle node, a fingerprint or a digest to sign. */
public record Hash(long w0, long w1, long w2, long w3) implements Writable, Comparable<Hash> {
  public static final Hash ZERO = new Hash(0, 0, 0, 0);

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private static final ThreadLocal<Hasher> HASHER = ThreadLocal.withInitial(Hasher::new);

  private static final class Hasher {
    final MessageDigest sha = sha256();
    private final byte[] sum = new byte[32];

    Hash finish() {
      try {
        sha.digest(sum, 0, sum.length);
      } catch (DigestException e) {
        throw new IllegalStateException(e);
      }
      return new Hash(
          (long) WORD.get(sum, 0),
          (long) WORD.get(sum, 8),
          (long) WORD.get(sum, 16),
          (long) WORD.get(sum, 24));
    }
  }

  public static Hash of(byte[] content) {
    Hasher hasher = HASHER.get();
    hasher.sha.update(content);
    return hasher.finish();
  }

  /** The same for what has been written, which it takes away. */
  public static Hash of(Out content) {
    Hasher hasher = HASHER.get();
    content.drainInto(hasher.sha);
    return hasher.finish();
  }

  public static Hash read(In in) {
    return new Hash(in.i64(), in.i64(), in.i64(), in.i64());
  }

  public static Hash parse(String hex) {
    Malformed.unless(
        hex.length() == 64 && hex.chars().allMatch(HexFormat::isHexDigit),
        "expected 64 hex digits");
    return read(new In(HexFormat.of().parseHex(hex)));
  }

  /** The digest of the parts that this one covers, and one more. */
  public Hash extend(byte[] part) {
    return of(new Out().put(this).put(of(part)));
  }

  public boolean isZero() {
    return (w0 | w1 | w2 | w3) == 0;
  }

  /** A stable pseudo-random number from 0 up to, but without, the bound; 0 if there is none. */
  public long spread(long bound) {
    return bound <= 0 ? 0 : Long.remainderUnsigned(w1, bound);
  }

  @Override
  public void write(Out out) {
    out.i64(w0).i64(w1).i64(w2).i64(w3);
  }

  @Override
  public byte[] encode() {
    return into(new byte[32], 0);
  }

  /** Writes it from this offset on, and returns the array. */
  public byte[] into(byte[] bytes, int at) {
    WORD.set(bytes, at, w0);
    WORD.set(bytes, at + 8, w1);
    WORD.set(bytes, at + 16, w2);
    WORD.set(bytes, at + 24, w3);
    return bytes;
  }

  // A record's own two go through method handles, which are slow until they are fully compiled.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Hash hash
        && w0 == hash.w0
        && w1 == hash.w1
        && w2 == hash.w2
        && w3 == hash.w3;
  }

  @Override
  public int hashCode() {
    return ((Long.hashCode(w0) * 31 + Long.hashCode(w1)) * 31 + Long.hashCode(w2)) * 31
        + Long.hashCode(w3);
  }

  @Override
  public int compareTo(Hash other) {
    int order = Long.compareUnsigned(w0, other.w0);
    order = order != 0 ? order : Long.compareUnsigned(w1, other.w1);
    order = order != 0 ? order : Long.compareUnsigned(w2, other.w2);
    return order != 0 ? order : Long.compareUnsigned(w3, other.w3);
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(encode());
  }

  /** For content that comes in pieces. */
  public static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
