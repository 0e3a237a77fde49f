package org.keelrow.node;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.crypto.Signer;

/**
 * Signatures that spare threads work out for mail which waits, so that a busy party's own thread
 * need not. One gets out of here only when its party signs that very digest, and is the same as it
 * would have made.
 */
final class SignaturesAhead {
  /** Many times the mail that a party lets wait. */
  private static final int SLOTS = 1 << 15;

  private record Made(int account, Hash digest, Signature signature) {}

  private final AtomicReferenceArray<@Nullable Made> made = new AtomicReferenceArray<>(SLOTS);
  private final Map<Integer, Signer> keys = new ConcurrentHashMap<>();

  /** The signer to give the party. */
  Signer signerOf(int account, Signer key) {
    keys.put(account, key);
    return new Signer() {
      @Override
      public Blob publicKey() {
        return key.publicKey();
      }

      @Override
      public Signature sign(Hash digest) {
        Made ahead = made.get(slotOf(account, digest));
        return ahead != null && ahead.account == account && ahead.digest.equals(digest)
            ? ahead.signature
            : key.sign(digest);
      }
    };
  }

  void prepare(int account, Hash digest) {
    Signer key = keys.get(account);
    if (key != null) {
      made.set(slotOf(account, digest), new Made(account, digest, key.sign(digest)));
    }
  }

  private static int slotOf(int account, Hash digest) {
    return (int) ((digest.spread(SLOTS) + account) % SLOTS);
  }
}
