package org.keelrow.protocol.crypto;

import java.util.Arrays;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Out;

/**
 * A scheme that remembers the checks which have lately passed. Everyone on a lease's path checks
 * the same signatures, so a node that hosts several of them does the arithmetic once.
 */
public final class CheckedOnce implements Scheme {
  /** About two seconds of a busy node's checks, in 4 MB. */
  private static final int SLOTS = 1 << 17;

  private static final int WORDS = 4;

  private final Scheme scheme;

  /** In each slot, the hash of a key, a digest and a signature that passed. Guarded by this. */
  private final long[] passed = new long[SLOTS * WORDS];

  public CheckedOnce(Scheme scheme) {
    this.scheme = scheme;
  }

  @Override
  public Verifier verifier(Blob publicKey) {
    Verifier key = scheme.verifier(publicKey);
    Verifier remembering =
        (digest, signature) -> {
          Hash check = Hash.of(new Out().put(publicKey).put(digest).raw(signature));
          long[] words = {check.w0(), check.w1(), check.w2(), check.w3()};
          int at = WORDS * (int) check.spread(SLOTS);
          if (hasPassed(words, at)) {
            return true;
          }
          boolean good = key.verifies(digest, signature);
          if (good) {
            remember(words, at);
          }
          return good;
        };
    return new Verifier() {
      @Override
      public boolean verifies(Hash digest, byte[] signature) {
        return key.verifies(digest, signature);
      }

      @Override
      public Verifier shared() {
        return remembering;
      }
    };
  }

  @Override
  public Signer signer(byte[] seed) {
    return scheme.signer(seed);
  }

  @Override
  public boolean isSound(Blob publicKey) {
    return scheme.isSound(publicKey);
  }

  private synchronized boolean hasPassed(long[] words, int at) {
    return Arrays.equals(passed, at, at + WORDS, words, 0, WORDS);
  }

  private synchronized void remember(long[] words, int at) {
    System.arraycopy(words, 0, passed, at, WORDS);
  }
}
