package org.keelrow.keeper.seal;

import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;

/**
 * The secret with which a node encrypts and signs its log, and whose fingerprint names that log. It
 * has the form of a TLS identity, which it was before release 0.7, but no connection uses it.
 */
public final class LogKey {
  private final Fingerprint id;
  private final Notary notary;
  private final Proofs proofs;
  private final ThreadLocal<RecordCipher> ciphers;

  public LogKey(Identity key) {
    this(key, Signatures.ECDSA);
  }

  @SuppressWarnings("ThreadLocalUsage") // The keys are this log's, and a process has one log.
  public LogKey(Identity key, Signatures signatures) {
    id = key.fingerprint();
    notary = new Notary(key, signatures);
    proofs = new Proofs(id, signatures).knowing(notary.promise(0));
    ciphers = ThreadLocal.withInitial(() -> new RecordCipher(key));
  }

  public Fingerprint id() {
    return id;
  }

  public Notary notary() {
    return notary;
  }

  public Proofs proofs() {
    return proofs;
  }

  /** For the calling thread only. */
  public RecordCipher cipher() {
    return ciphers.get();
  }
}
