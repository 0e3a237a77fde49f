package org.keelrow.deploy;

import java.security.SecureRandom;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;

/** The 32-byte seeds that stand for parties' keys. */
public final class Keys {
  private static final SecureRandom RANDOM = new SecureRandom();

  private Keys() {}

  public static byte[] random() {
    byte[] seed = new byte[32];
    RANDOM.nextBytes(seed);
    return seed;
  }

  /** An account's key in a {@link Blueprint} that has a seed. Anyone can work it out. */
  public static byte[] derived(long seed, int account) {
    return Hash.of(new Out().text("keelrow drill key").i64(seed).count(account).toBytes()).encode();
  }
}
