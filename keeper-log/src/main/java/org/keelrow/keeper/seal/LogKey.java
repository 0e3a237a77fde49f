package org.keelrow.keeper.seal;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.net.Connection;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;

/**
 * The secret with which a node encrypts and signs its log, and whose fingerprint names that log. It
 * has the form of a TLS identity, which it was before release 0.7, but no connection uses it.
 *
 * <p>A log whose first key was once an identity moves to a second key when that identity is
 * replaced.
 */
public final class LogKey {
  private final Fingerprint id;
  private final @Nullable LogKey first;
  private final Notary notary;
  private final Proofs proofs;
  private final ThreadLocal<RecordCipher> ciphers;

  public LogKey(Identity key) {
    this(key, Signatures.ECDSA);
  }

  public LogKey(Identity key, Signatures signatures) {
    this(List.of(key), signatures);
  }

  /**
   * @param keys the log's first key, and its second if that is in use
   */
  @SuppressWarnings("ThreadLocalUsage") // The keys are this log's, and a process has one log.
  public LogKey(List<Identity> keys, Signatures signatures) {
    id = keys.getFirst().fingerprint();
    first = keys.size() == 1 ? null : new LogKey(keys.getFirst(), signatures);
    notary = new Notary(keys, signatures);
    proofs =
        new Proofs(keys.stream().map(Identity::fingerprint).toList(), signatures)
            .knowing(notary.promise(firstEpoch()));
    ciphers = ThreadLocal.withInitial(() -> new RecordCipher(keys.getLast()));
  }

  /** It signs only later epochs. */
  public long firstEpoch() {
    return first == null ? Position.FIRST_SEALED_EPOCH : Position.FIRST_REKEYED_EPOCH;
  }

  /** The key that sealed what this epoch wrote. */
  public LogKey at(long epoch) {
    return first != null && epoch < firstEpoch() ? first : this;
  }

  public Fingerprint id() {
    return id;
  }

  public Notary notary() {
    return notary;
  }

  /** Lets a new connection to a keeper write this log. */
  public void showTo(Connection keeper) {
    keeper.send(notary.passFor(keeper.peer()).encode());
  }

  public Proofs proofs() {
    return proofs;
  }

  /** For the calling thread only. */
  public RecordCipher cipher() {
    return ciphers.get();
  }
}
