package org.keelrow.protocol.crypto;

import org.keelrow.protocol.codec.Blob;

/** The signature scheme: {@link Ed25519} in the product, a cheap stand-in in the simulator. */
public interface Scheme {
  /** The key that a 32-byte seed stands for. */
  Signer signer(byte[] seed);

  /** A verifier for a key that has passed {@link #isSound}. */
  Verifier verifier(Blob publicKey);

  /** Checked once, when the key is registered. */
  boolean isSound(Blob publicKey);
}
