package org.keelrow.keeper.quorum;

import java.util.function.BiPredicate;
import java.util.function.Function;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.seal.Proofs;
import org.keelrow.keeper.seal.Signatures;
import org.keelrow.net.Identity;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Hash;

/** A bare hash, which a simulated liar never works out. ECDSA would take most of a run's time. */
final class CheapSignatures implements Signatures {
  /** No run depends on which key it is. */
  static final LogKey KEY = new LogKey(Identity.generate(), new CheapSignatures());

  static final Proofs PROOFS = new Proofs(KEY.id(), new CheapSignatures());

  @Override
  public Function<byte[], Blob> signing(Identity key) {
    return CheapSignatures::sign;
  }

  @Override
  public BiPredicate<byte[], Blob> checking(byte[] certificate) {
    return (message, signature) -> sign(message).equals(signature);
  }

  private static Blob sign(byte[] message) {
    return new Blob(Hash.of(message).encode());
  }
}
