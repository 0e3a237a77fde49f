package org.keelrow.keeper.admission;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.seal.Pass;
import org.keelrow.keeper.seal.Proofs;
import org.keelrow.keeper.seal.Seal;
import org.keelrow.keeper.seal.Signatures;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;

/**
 * Asks a keeper for the last seal that it has of a log, also one that it no longer serves.
 *
 * @param pass by the log's first key, which is all that such a keeper knows it by
 */
public record SealCall(Pass pass) {
  /** No other frame to a keeper starts with this. */
  private static final int MARK = 'L';

  public static boolean isOne(byte[] frame) {
    return frame.length > 0 && frame[0] == MARK;
  }

  public static SealCall decode(byte[] frame) {
    return In.decode(
        frame, in -> new SealCall(Pass.decode(in.format(MARK).bytes(OfferCall.MAX_BYTES))));
  }

  public static byte[] reply(@Nullable Seal seal) {
    return new Out().bytes(seal == null ? new byte[0] : seal.encode()).toBytes();
  }

  static Optional<Seal> sealIn(byte[] reply) {
    byte[] seal = In.decode(reply, in -> in.bytes(reply.length));
    return seal.length == 0 ? Optional.empty() : Optional.of(Seal.decode(seal));
  }

  /** The log that is meant, or null unless its key has signed for this keeper. */
  public @Nullable Fingerprint logAt(Fingerprint keeper) {
    Fingerprint log = Fingerprint.of(Hash.of(pass.certificate().bytes()).encode());
    return new Proofs(log, Signatures.ECDSA).isGenuine(pass, keeper) ? log : null;
  }

  byte[] encode() {
    return new Out().u8(MARK).bytes(pass.encode()).toBytes();
  }
}
