package org.keelrow.sim;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Merged;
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

  /** Good only if every stamp is, so merging forges nothing. */
  @Override
  public Merged merge(Hash digest, List<Blob> keys, List<Signature> signatures) {
    Hash all = Hash.of(new Out().put(digest).list(keys).list(signatures).toBytes());
    return new Merged(new Blob(Arrays.copyOf(all.encode(), 32 * (signatures.size() + 1))));
  }

  @Override
  public boolean verifies(Hash digest, List<Blob> keys, Merged merged) {
    List<Signature> good =
        keys.stream().map(key -> new Signature(stamp(digest, key.bytes()))).toList();
    return merged.equals(merge(digest, keys, good));
  }

  private static byte[] stamp(Hash digest, byte[] key) {
    return ByteBuffer.allocate(64).put(digest.encode()).put(key).array();
  }
}
