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
 * @param keepers whom to ask for the log. The log says who votes, so this is not signed.
 * @param proofs one by each key of its log, so that nobody can take another's log
 * @param endorsement by its identity, with which one of its keepers can hand it to another
 */
public record Application(
    Blob party, List<Endpoint> keepers, List<Proof> proofs, @Nullable Proof endorsement)
    implements Writable {
  private static final int MAX_CERTIFICATE = 1024;

  /** A signature, and whose it is. */
  public record Proof(Blob certificate, Blob signature) implements Writable {
    static Proof by(Identity key, byte[] message) {
      try {
        return new Proof(
            new Blob(key.certificate().getEncoded()), Signatures.ECDSA.signing(key).apply(message));
      } catch (CertificateException e) {
        throw new IllegalArgumentException("the certificate cannot be encoded", e);
      }
    }

    static Proof parse(In in) {
      return new Proof(Blob.read(in, MAX_CERTIFICATE), Blob.read(in, Signatures.MAX_BYTES));
    }

    @Nullable Fingerprint signerOf(byte[] message) {
      try {
        return Signatures.ECDSA.checking(certificate.bytes()).test(message, signature)
            ? Fingerprint.of(Hash.of(certificate.bytes()).encode())
            : null;
      } catch (CertificateException | IllegalArgumentException notAKey) {
        return null;
      }
    }

    @Override
    public void write(Out out) {
      out.put(certificate).put(signature);
    }
  }

  public static Application sign(
      Fingerprint node, Blob party, List<Identity> logKeys, List<Endpoint> keepers) {
    List<Proof> proofs = logKeys.stream().map(key -> Proof.by(key, messageOf(node))).toList();
    return new Application(party, keepers, proofs, null);
  }

  public Application endorsedBy(Identity node) {
    return new Application(party, keepers, proofs, Proof.by(node, messageOf(party, proofs)));
  }

  static Application parse(In in) {
    return new Application(
        Blob.read(in, 32),
        Membership.readList(in),
        in.list(2, Proof::parse),
        in.maybe(Proof::parse));
  }

  Application withKeepers(List<Endpoint> others) {
    return new Application(party, others, proofs, endorsement);
  }

  /** The identity that has endorsed it, or else the one that brings it. */
  public Fingerprint applicant(Fingerprint caller) {
    return endorsement != null
            && endorsement.signerOf(messageOf(party, proofs)) instanceof Fingerprint node
        ? node
        : caller;
  }

  /** What a keeper would serve, or null unless each of the log's keys has signed for this node. */
  public @Nullable Served provenFor(Fingerprint node) {
    List<Fingerprint> keys = new ArrayList<>();
    for (Proof proof : proofs) {
      if (!(proof.signerOf(messageOf(node)) instanceof Fingerprint key)) {
        return null;
      }
      keys.add(key);
    }
    return keys.isEmpty() ? null : Served.withKeys(node, keys, keepers);
  }

  @Override
  public void write(Out out) {
    Membership.putList(out.put(party), keepers).list(proofs).maybe(endorsement);
  }

  private static byte[] messageOf(Fingerprint node) {
    return Purpose.ADMISSION.of(node.bytes());
  }

  private static byte[] messageOf(Blob party, List<Proof> proofs) {
    return Purpose.ENDORSEMENT.of(new Out().put(party).list(proofs).toBytes());
  }
}
