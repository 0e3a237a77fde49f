package org.keelrow.keeper.seal;

import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.keelrow.net.Identity;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Ed25519;

/** ECDSA with SHA-256. */
final class Ecdsa implements Signatures {
  @Override
  public Function<byte[], Blob> signing(Identity identity) {
    PrivateKey key = prepared(identity.privateKey(), PrivateKey.class);
    return message -> {
      try {
        Signature signature = ecdsa();
        signature.initSign(key);
        signature.update(message);
        return new Blob(signature.sign());
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("cannot sign with the log's key", e);
      }
    };
  }

  @Override
  public BiPredicate<byte[], Blob> checking(byte[] certificate) throws CertificateException {
    PublicKey key =
        prepared(
            CertificateFactory.getInstance("X.509")
                .generateCertificate(new ByteArrayInputStream(certificate))
                .getPublicKey(),
            PublicKey.class);
    return (message, signed) -> {
      try {
        Signature signature = ecdsa();
        signature.initVerify(key);
        signature.update(message);
        return signature.verify(signed.bytes());
      } catch (SignatureException notASignature) {
        return false;
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("cannot check a node's signature", e);
      }
    };
  }

  /** The key in the provider's own form, which saves converting it for each use. */
  private static <K extends Key> K prepared(K key, Class<K> kind) {
    try {
      return kind.cast(KeyFactory.getInstance("EC", Ed25519.PROVIDER).translateKey(key));
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("a log needs an EC key", e);
    }
  }

  private static Signature ecdsa() throws GeneralSecurityException {
    return Signature.getInstance("SHA256withECDSA", Ed25519.PROVIDER);
  }
}
