package org.keelrow.protocol.crypto;

/** A public key that is ready to check signatures, on any thread. */
public interface Verifier {
  boolean verifies(Hash digest, byte[] signature);
}
