package org.keelrow.protocol.crypto;

import java.util.List;
import org.keelrow.protocol.codec.Blob;

/** The signature scheme: {@link Ed25519} in the product, a cheap stand-in in the simulator. */
public interface Scheme {
  /** The key that a 32-byte seed stands for. */
  Signer signer(byte[] seed);

  /** A verifier for a key that has passed {@link #isSound}. */
  Verifier verifier(Blob publicKey);

  /** Checked once, when the key is registered. */
  boolean isSound(Blob publicKey);

  /** Merges good signatures on one digest, which are by these keys in this order. */
  Merged merge(Hash digest, List<Blob> keys, List<Signature> signatures);

  /** Whether all of these sound keys signed the digest. */
  boolean verifies(Hash digest, List<Blob> keys, Merged merged);
}
