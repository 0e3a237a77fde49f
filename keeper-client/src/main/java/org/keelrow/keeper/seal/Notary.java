package org.keelrow.keeper.seal;

import java.nio.ByteBuffer;
import java.security.PrivateKey;
import java.security.cert.CertificateEncodingException;
import java.util.List;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Promise;
import org.keelrow.keeper.quorum.Writer;
import org.keelrow.keeper.seal.Signatures.Purpose;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Identity;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.store.Write;

/** Signs a node's epochs, entries and copies, for {@link Proofs} to check. For any thread. */
public final class Notary {
  private final PrivateKey key;
  private final byte[] certificate;

  public Notary(Identity node) {
    this.key = Signatures.prepared(node.privateKey(), PrivateKey.class);
    try {
      this.certificate = node.certificate().getEncoded();
    } catch (CertificateEncodingException e) {
      throw new IllegalArgumentException("the certificate cannot be encoded", e);
    }
  }

  /** The proof carries the certificate, of which keepers know only the fingerprint. */
  public Promise promise(long epoch) {
    Blob signature = Signatures.sign(key, Purpose.EPOCH, new Out().count(epoch).toBytes());
    return new Promise(epoch, new Blob(new Out().bytes(certificate).put(signature).toBytes()));
  }

  /** The writes of a writer's next entry: these sealed ones, then the seal of the state after. */
  public byte[] entry(Writer writer, long origin, byte[] run, StateDigest after) {
    long saved = writer.phase() == Writer.Phase.WRITING ? writer.saved().seq() : 0;
    return entry(writer.head(), writer.epoch(), saved, origin, run, after);
  }

  /** The same from what the writer says, for a caller that must not hold the writer meanwhile. */
  public byte[] entry(
      Position head, long epoch, long saved, long origin, byte[] run, StateDigest after) {
    Write seal =
        sign(new Seal(head, epoch, saved, origin, Hash.of(run), after.total(), Blob.EMPTY));
    byte[] last = Writes.encode(List.of(seal));
    return ByteBuffer.allocate(run.length + last.length).put(run).put(last).array();
  }

  /** The first write of a full copy. */
  public Write copy(Position position, long origin, StateDigest state) {
    Position previous = new Position(position.epoch(), position.seq() - 1);
    return sign(
        new Seal(previous, position.epoch(), 0, origin, Hash.ZERO, state.total(), Blob.EMPTY));
  }

  private Write sign(Seal unsigned) {
    return unsigned.signedWith(Signatures.sign(key, Purpose.SEAL, unsigned.body()));
  }
}
