package org.keelrow.protocol.crypto;

/** A public key that is ready to check signatures, on any thread. */
public interface Verifier {
  boolean verifies(Hash digest, byte[] signature);

  /** The same key, for signatures that several parties of one node may each have to check. */
  default Verifier shared() {
    return this;
  }
}
