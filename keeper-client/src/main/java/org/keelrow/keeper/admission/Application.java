package org.keelrow.keeper.admission;

import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.seal.Purpose;
import org.keelrow.keeper.seal.Signatures;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig.Served;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;

/**
 * A node's request for a place. It holds only for the TLS identity that its proofs name.
 *
 * @param party the public key of an account that the ledger lists under that identity
 * @param keepers all that the node is to have
 * @param proofs one by each key of its log, so that nobody can take another's log
 */
public record Application(Blob party, List<Endpoint> keepers, List<Proof> proofs)
    implements Writable {
  private static final int MAX_CERTIFICATE = 1024;

  /** A signature on the node's identity. */
  public record Proof(Blob certificate, Blob signature) implements Writable {
    @Override
    public void write(Out out) {
      out.put(certificate).put(signature);
    }
  }

  public static Application sign(
      Fingerprint node, Blob party, List<Identity> logKeys, List<Endpoint> keepers) {
    List<Proof> proofs = new ArrayList<>();
    for (Identity key : logKeys) {
      try {
        proofs.add(
            new Proof(
                new Blob(key.certificate().getEncoded()),
                Signatures.ECDSA.signing(key).apply(messageOf(node))));
      } catch (CertificateException e) {
        throw new IllegalArgumentException("the certificate cannot be encoded", e);
      }
    }
    return new Application(party, keepers, proofs);
  }

  static Application parse(In in) {
    return new Application(
        Blob.read(in, 32),
        Membership.readList(in),
        in.list(
            2, i -> new Proof(Blob.read(i, MAX_CERTIFICATE), Blob.read(i, Signatures.MAX_BYTES))));
  }

  /** What a keeper would serve, or null unless each of the log's keys has signed for this node. */
  public @Nullable Served provenFor(Fingerprint node) {
    List<Fingerprint> keys = new ArrayList<>();
    for (Proof proof : proofs) {
      byte[] certificate = proof.certificate.bytes();
      try {
        if (!Signatures.ECDSA.checking(certificate).test(messageOf(node), proof.signature)) {
          return null;
        }
      } catch (CertificateException | IllegalArgumentException notAKey) {
        return null;
      }
      keys.add(Fingerprint.of(Hash.of(certificate).encode()));
    }
    return keys.isEmpty() ? null : Served.withKeys(node, keys, keepers);
  }

  @Override
  public void write(Out out) {
    Membership.putList(out.put(party), keepers).list(proofs);
  }

  private static byte[] messageOf(Fingerprint node) {
    return Purpose.ADMISSION.of(node.bytes());
  }
}
