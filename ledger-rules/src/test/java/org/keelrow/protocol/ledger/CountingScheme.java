package org.keelrow.protocol.ledger;

import java.util.Arrays;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Scheme;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.crypto.Signer;
import org.keelrow.protocol.crypto.Verifier;

/** Signatures that cost one hash, and a count of the checks. A key of zeros is unsound. */
final class CountingScheme implements Scheme {
  long checks;

  /** As if whoever sends something had every key. */
  boolean acceptsAll;

  @Override
  public Signer signer(byte[] seed) {
    Blob key = new Blob(seed);
    return new Signer() {
      @Override
      public Blob publicKey() {
        return key;
      }

      @Override
      public Signature sign(Hash digest) {
        return new Signature(signature(key, digest));
      }
    };
  }

  @Override
  public Verifier verifier(Blob key) {
    return (digest, signature) -> {
      checks++;
      return acceptsAll || Arrays.equals(signature, signature(key, digest));
    };
  }

  @Override
  public boolean isSound(Blob key) {
    return key.size() == 32 && !key.equals(new Blob(new byte[32]));
  }

  private static byte[] signature(Blob key, Hash digest) {
    return Arrays.copyOf(Hash.of(new Out().put(key).put(digest).toBytes()).encode(), 64);
  }
}
