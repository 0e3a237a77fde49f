package org.keelrow.ledger.history;

import java.security.GeneralSecurityException;
import org.keelrow.net.Identity;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;

/** Makes one replica's {@link Attestation}s. */
public record Attestor(Hash network, Identity replica) {
  /**
   * @param state the hash of the state that an export starts from, and otherwise zero
   */
  public Attestation sign(long height, Hash block, Hash state) {
    try {
      var signer = java.security.Signature.getInstance(Attestation.ALGORITHM, Ed25519.PROVIDER);
      signer.initSign(replica.privateKey());
      signer.update(new Attestation.Claim(network, height, block, state).digest());
      return new Attestation(
          height, new Blob(replica.certificate().getEncoded()), new Blob(signer.sign()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot sign with this replica's identity", e);
    }
  }
}
