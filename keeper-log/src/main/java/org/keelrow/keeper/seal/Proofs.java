package org.keelrow.keeper.seal;

import java.io.IOException;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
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
  /** Takes the sealed records of a copy, some at a time, before the whole is proven. */
  public interface RecordSink {
    void accept(List<Write> records) throws IOException, InterruptedException;
  }

  /** A small record takes far more heap than it has bytes. */
  private static final int RECORDS_AT_ONCE = 1 << 14;

  private final List<Fingerprint> named;
  private final Signatures signatures;
  private final List<BiPredicate<byte[], Blob>> keys;

  /**
   * Can check only promises, until it is {@link #knowing} one.
   *
   * @param named the log's first key, which is its id, and its second if that is in use
   */
  public Proofs(List<Fingerprint> named, Signatures signatures) {
    this(named, signatures, List.of());
  }

  public Proofs(Fingerprint log, Signatures signatures) {
    this(List.of(log), signatures);
  }

  private Proofs(
      List<Fingerprint> named, Signatures signatures, List<BiPredicate<byte[], Blob>> keys) {
    this.named = named;
    this.signatures = signatures;
    this.keys = keys;
  }

  /** Proofs that can check seals too, by the public keys in a promise of the node. */
  public Proofs knowing(Promise promise) {
    return new Proofs(named, signatures, keysOf(promise));
  }

  /** Proofs that believe no seal under a key that has been replaced, since it may have leaked. */
  public Proofs withoutReplacedKey() {
    if (named.size() == 1) {
      return this;
    }
    BiPredicate<byte[], Blob> never = (_, _) -> false;
    return new Proofs(
        named, signatures, Stream.concat(Stream.of(never), keys.stream().skip(1)).toList());
  }

  public Fingerprint log() {
    return named.getFirst();
  }

  /** Only the latest key makes one, since an earlier one may have leaked. */
  public boolean isGenuine(Pass pass, Fingerprint keeper) {
    byte[] certificate = pass.certificate().bytes();
    try {
      return named.getLast().matches(Hash.of(certificate).encode())
          && signatures
              .checking(certificate)
              .test(Purpose.PASS.of(keeper.bytes()), pass.signature());
    } catch (CertificateException | IllegalArgumentException forged) {
      return false;
    }
  }

  /** An epoch from before sealing needs no proof, since it is below every sealed one. */
  @Override
  public boolean isGenuine(Promise promise) {
    return promise.epoch() < Position.FIRST_SEALED_EPOCH || !keysOf(promise).isEmpty();
  }

  @Override
  public OptionalLong savedBefore(Entry entry) {

    Seal seal = sealOf(entry);
    return seal == null ? OptionalLong.empty() : OptionalLong.of(seal.saved());
  }

  /** The entry's seal, or null unless the node wrote exactly this entry at this position. */
  public @Nullable Seal sealOf(Entry entry) {
    try {
      Writes last = new Writes(entry.writes());
      Malformed.unless(last.next(), "a seal is missing");
      while (last.next()) {
        // It stays on the last write.
      }
      Seal seal = Seal.of(new Write(last.key(), last.value()));
      int before = last.keyAt() - Writes.HEADER;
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
          Writes part = new Writes(run);
          for (List<Write> records; !(records = part.take(RECORDS_AT_ONCE)).isEmpty(); ) {
            for (Write record : records) {
              if (record.value() == null) { // It has no tag, so the sink could not refuse it.
                throw new IOException("a copy has a deletion");
              }
              if (!atStart[0]) {
                found.add(record);
              }
              atStart[0] = false;
            }
            if (found.bytes() > signed.bytes()) {
              throw new IOException("a copy is longer than the node's records");
            }
            sink.accept(records);
          }
        });
    if (!found.total().equals(signed)) {
      throw new IOException("a copy is not one whole state that the node wrote");
    }
    return found;
  }

  public boolean isSigned(Seal seal) {
    int key = keyNumberOf(seal.epoch());
    return key < keys.size() && keys.get(key).test(Purpose.SEAL.of(seal.body()), seal.signature());
  }

  /** The log's keys up to that of this epoch, or none if the promise is forged. */
  private List<BiPredicate<byte[], Blob>> keysOf(Promise promise) {
    int last = keyNumberOf(promise.epoch());
    if (promise.proof().size() == 0 || last >= named.size()) {
      return List.of();
    }
    try {
      In in = new In(promise.proof().bytes());
      List<BiPredicate<byte[], Blob>> found = new ArrayList<>();
      for (Fingerprint key : named.subList(0, last + 1)) {
        byte[] certificate = in.bytes(promise.proof().size());
        Malformed.unless(key.matches(Hash.of(certificate).encode()), "it names another key");
        found.add(signatures.checking(certificate));
      }
      Blob signature = in.rest(rest -> Blob.read(rest, Signatures.MAX_BYTES));
      return found.getLast().test(Purpose.ofEpoch(promise.epoch()), signature) ? found : List.of();
    } catch (CertificateException | Malformed | IllegalArgumentException forged) {
      return List.of();
    }
  }

  private static int keyNumberOf(long epoch) {
    return epoch < Position.FIRST_REKEYED_EPOCH ? 0 : 1;
  }
}
