package org.keelrow.protocol.crypto;

import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * A signature over a digest. It remembers the check that it last passed, so that a host can do the
 * arithmetic on a spare thread while the state machine still makes every check itself.
 */
public final class Signature implements Writable {
  /** The encoded size. */
  public static final int BYTES = 65;

  /** The scheme tag: Ed25519 over the digest itself. Other tags are free for batched schemes. */
  private static final int PLAIN = 1;

  private final byte[] bytes;
  private @Nullable Passed passed;

  private record Passed(Verifier key, Hash digest) {}

  public Signature(byte[] bytes) {
    Malformed.unless(bytes.length == 64, "a signature is 64 bytes");
    this.bytes = bytes;
  }

  public static Signature read(In in) {
    return new Signature(in.format(PLAIN).raw(64));
  }

  /** The 64 bytes, without the scheme's tag. */
  public byte[] bytes() {
    return bytes.clone();
  }

  public boolean isBy(@Nullable Verifier key, Hash digest) {
    if (key == null) {
      return false;
    }
    Passed check = new Passed(key, digest);
    if (!check.equals(passed)) {
      if (!key.verifies(digest, bytes)) {
        return false;
      }
      passed = check;
    }
    return true;
  }

  @Override
  public void write(Out out) {
    out.u8(PLAIN).raw(bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Signature signature && Arrays.equals(bytes, signature.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(bytes, 0, 6) + "...";
  }
}
