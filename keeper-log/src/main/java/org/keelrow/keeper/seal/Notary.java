package org.keelrow.keeper.seal;

import java.nio.ByteBuffer;
import java.security.cert.CertificateEncodingException;
import java.util.List;
import java.util.function.Function;
import org.keelrow.keeper.quorum.Draft;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Promise;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.store.Write;

/** Signs a node's epochs, entries and copies, for {@link Proofs} to check. For any thread. */
public final class Notary {
  private final Function<byte[], Blob> key;
  private final byte[] certificates;
  private final Blob lastCertificate;

  /** It signs with the last of the log's keys. */
  Notary(List<Identity> keys, Signatures signatures) {
    this.key = signatures.signing(keys.getLast());
    try {
      Out out = new Out();
      for (Identity each : keys) {
        out.bytes(each.certificate().getEncoded());
      }
      this.certificates = out.toBytes();
      this.lastCertificate = new Blob(keys.getLast().certificate().getEncoded());
    } catch (CertificateEncodingException e) {
      throw new IllegalArgumentException("the certificate cannot be encoded", e);
    }
  }

  /** The proof carries the certificates, of which keepers know only the fingerprints. */
  public Promise promise(long epoch) {
    Blob signature = key.apply(Purpose.ofEpoch(epoch));
    return new Promise(epoch, new Blob(new Out().raw(certificates).put(signature).toBytes()));
  }

  public Pass passFor(Fingerprint keeper) {
    return new Pass(lastCertificate, key.apply(Purpose.PASS.of(keeper.bytes())));
  }

  /** The writes of an entry: these sealed ones, then the seal of the state after. */
  public byte[] entry(Draft draft, long origin, byte[] run, StateDigest after) {
    byte[] last = Writes.encode(List.of(sign(draft, origin, Hash.of(run), after)));
    return ByteBuffer.allocate(run.length + last.length).put(run).put(last).array();
  }

  /** The first write of a full copy. */
  public Write copy(Position position, Membership members, long origin, StateDigest state) {
    Position previous = new Position(position.epoch(), position.seq() - 1);
    return sign(new Draft(previous, position.epoch(), 0, members), origin, Hash.ZERO, state);
  }

  private Write sign(Draft draft, long origin, Hash writes, StateDigest state) {
    Seal unsigned =
        new Seal(
            draft.previous(),
            draft.epoch(),
            draft.saved(),
            origin,
            writes,
            state.total(),
            draft.members(),
            Blob.EMPTY);
    return unsigned.signedWith(key.apply(Purpose.SEAL.of(unsigned.body())));
  }
}
