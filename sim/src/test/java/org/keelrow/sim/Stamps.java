package org.keelrow.sim;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Scheme;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.crypto.Signer;
import org.keelrow.protocol.crypto.Verifier;

/**
 * A stand-in for signatures: the digest, then the key. Anyone could forge one, so the simulated
 * cheats use only their own keys and the stamps that they have seen.
 */
final class Stamps implements Scheme {
  static final Stamps SCHEME = new Stamps();

  private Stamps() {}

  static Signer keyOf(int account) {
    return SCHEME.signer(ByteBuffer.allocate(32).putInt(account + 1).array());
  }

  @Override
  public Signer signer(byte[] seed) {
    return new Signer() {
      @Override
      public Blob publicKey() {
        return new Blob(seed);
      }

      @Override
      public Signature sign(Hash digest) {
        return new Signature(stamp(digest, seed));
      }
    };
  }

  @Override
  public Verifier verifier(Blob key) {
    return (digest, signature) -> Arrays.equals(signature, stamp(digest, key.bytes()));
  }

  @Override
  public boolean isSound(Blob key) {
    return key.size() == 32;
  }

  private static byte[] stamp(Hash digest, byte[] key) {
    return ByteBuffer.allocate(64).put(digest.encode()).put(key).array();
  }
}
