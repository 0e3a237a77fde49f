package org.keelrow.keeper.seal;

import java.io.IOException;
import java.security.cert.CertificateException;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Message.Copy;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Promise;
import org.keelrow.keeper.quorum.Witness;
import org.keelrow.keeper.wire.Source;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.store.Write;

/** Checks what a node's {@link Notary} signed. It needs no secret, so keepers use it too. */
public final class Proofs implements Witness {
  /** Takes the sealed records of each part of a copy, before the whole is proven. */
  public interface RecordSink {
    void accept(List<Write> records) throws IOException, InterruptedException;
  }

  private final Fingerprint log;
  private final Signatures signatures;
  private final @Nullable BiPredicate<byte[], Blob> key;

  /** Can check only promises, until it is {@link #knowing} one. */
  public Proofs(Fingerprint log) {
    this(log, Signatures.ECDSA);
  }

  public Proofs(Fingerprint log, Signatures signatures) {
    this(log, signatures, null);
  }

  private Proofs(Fingerprint log, Signatures signatures, @Nullable BiPredicate<byte[], Blob> key) {
    this.log = log;
    this.signatures = signatures;
    this.key = key;
  }

  /** Proofs that can check seals too, by the public key in a promise of the node. */
  public Proofs knowing(Promise promise) {
    return new Proofs(log, signatures, keyOf(promise));
  }

  public Fingerprint log() {
    return log;
  }

  /** An epoch from before sealing needs no proof, since it is below every sealed one. */
  @Override
  public boolean isGenuine(Promise promise) {
    return promise.epoch() < Position.FIRST_SEALED_EPOCH || keyOf(promise) != null;
  }

  @Override
  public OptionalLong savedBefore(Entry entry) {

    Seal seal = sealOf(entry);
    return seal == null ? OptionalLong.empty() : OptionalLong.of(seal.saved());
  }

  /** The entry's seal, or null unless the node wrote exactly this entry at this position. */
  public @Nullable Seal sealOf(Entry entry) {
    try {
      List<Write> writes = Writes.decode(entry.writes());
      Malformed.unless(!writes.isEmpty(), "a seal is missing");
      Seal seal = Seal.of(writes.getLast());
      int before = entry.writes().length - (int) Writes.size(List.of(writes.getLast()));
      boolean genuine =
          seal.previous().equals(entry.previous())
              && seal.epoch() == entry.epoch()
              && seal.writes().equals(Hash.of(Arrays.copyOf(entry.writes(), before)))
              && isSigned(seal);
      return genuine ? seal : null;
    } catch (Malformed forged) {
      return null;
    }
  }

  /** The seal in the first part of a copy, checked. Only an empty log has none. */
  public @Nullable Seal sealOf(Copy first) throws IOException {
    if (first.position().equals(Position.START) && first.writes().length == 0 && first.last()) {
      return null;
    }
    try {
      Writes writes = new Writes(first.writes());
      Malformed.unless(writes.next(), "a seal is missing");
      Seal seal = Seal.of(new Write(writes.key(), writes.value()));
      Malformed.unless(seal.position().equals(first.position()), "its seal is of another state");
      Malformed.unless(isSigned(seal), "its seal is forged");
      return seal;
    } catch (Malformed e) {
      throw new IOException("a copy is not the node's: " + e.getMessage(), e);
    }
  }

  /**
   * Reads a copy and returns its digest. The sink also gets the seal, as the first record.
   *
   * @throws IOException unless these are exactly the records that the node had at that position
   */
  public StateDigest readCopy(Source from, Copy first, RecordSink sink)
      throws IOException, InterruptedException {
    Seal seal = sealOf(first);
    StateDigest found = new StateDigest();
    StateDigest.Total signed = seal == null ? found.total() : seal.state();
    boolean[] atStart = {true};
    from.readCopy(
        first,
        run -> {
          List<Write> records = Writes.decode(run);
          for (Write record : records) {
            if (!atStart[0]) {
              found.add(record);
            }
            atStart[0] = false;
          }
          if (found.bytes() > signed.bytes()) {
            throw new IOException("a copy is longer than the node's records");
          }
          sink.accept(records);
        });
    if (!found.total().equals(signed)) {
      throw new IOException("a copy is not one whole state that the node wrote");
    }
    return found;
  }

  private boolean isSigned(Seal seal) {
    return key != null && key.test(Purpose.SEAL.of(seal.body()), seal.signature());
  }

  private @Nullable BiPredicate<byte[], Blob> keyOf(Promise promise) {
    if (promise.proof().size() == 0) {
      return null;
    }
    try {
      In in = new In(promise.proof().bytes());
      byte[] certificate = in.bytes(promise.proof().size());
      Blob signature = in.rest(rest -> Blob.read(rest, Signatures.MAX_BYTES));
      if (!log.matches(Hash.of(certificate).encode())) {
        return null;
      }
      BiPredicate<byte[], Blob> named = signatures.checking(certificate);
      return named.test(Purpose.ofEpoch(promise.epoch()), signature) ? named : null;
    } catch (CertificateException | Malformed | IllegalArgumentException forged) {
      return null;
    }
  }
}
