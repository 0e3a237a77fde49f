package org.keelrow.protocol.crypto;

import org.keelrow.protocol.codec.Blob;

/** A private key. */
public interface Signer {
  Blob publicKey();

  Signature sign(Hash digest);
}
