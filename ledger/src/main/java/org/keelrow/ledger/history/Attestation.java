package org.keelrow.ledger.history;

import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Domain;

/**
 * A replica's word that a block has a certain hash. It is signed with the replica's TLS key, by
 * ECDSA, so the fingerprints in every member's config are enough to check it.
 */
public record Attestation(long height, Blob certificate, Blob signature) implements Writable {
  static final int MAX_FIELD_BYTES = 16 << 10;
  static final String ALGORITHM = "SHA256withECDSA";

  /**
   * What is signed.
   *
   * @param state the hash of the state that an export starts from, and otherwise zero
   */
  public record Claim(Hash network, long height, Hash block, Hash state) {
    byte[] digest() {
      return Domain.ATTESTATION
          .digest(network, out -> out.count(height).put(block).put(state))
          .encode();
    }
  }

  public static Attestation read(In in) {
    return new Attestation(
        in.count(), Blob.read(in, MAX_FIELD_BYTES), Blob.read(in, MAX_FIELD_BYTES));
  }

  public Fingerprint signer() {
    return Fingerprint.of(Hash.of(certificate.bytes()).encode());
  }

  public boolean isOf(Claim claim) {
    try {
      var verifier = java.security.Signature.getInstance(ALGORITHM, Ed25519.PROVIDER);
      verifier.initVerify(
          CertificateFactory.getInstance("X.509")
              .generateCertificate(new ByteArrayInputStream(certificate.bytes())));
      verifier.update(claim.digest());
      return height == claim.height && verifier.verify(signature.bytes());
    } catch (GeneralSecurityException malformed) {
      return false;
    }
  }

  @Override
  public void write(Out out) {
    out.count(height).put(certificate).put(signature);
  }
}
