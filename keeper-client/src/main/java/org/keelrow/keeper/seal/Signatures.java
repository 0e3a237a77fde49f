package org.keelrow.keeper.seal;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Ed25519;

/** ECDSA with a node's identity, which is the only key of the node that its keepers know. */
final class Signatures {
  static final int MAX_BYTES = 160;

  /** Starts what is signed, so that it can pass neither for another kind nor for part of TLS. */
  enum Purpose {
    EPOCH,
    SEAL;

    private byte[] prefix() {
      return ("keelrow keeper log " + name() + ":").getBytes(US_ASCII);
    }
  }

  private Signatures() {}

  /** The key in the provider's own form, which saves converting it for each use. */
  static <K extends Key> K prepared(K key, Class<K> kind) {
    try {
      return kind.cast(KeyFactory.getInstance("EC", Ed25519.PROVIDER).translateKey(key));
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("an identity needs an EC key", e);
    }
  }

  static Blob sign(PrivateKey key, Purpose purpose, byte[] message) {
    try {
      Signature signature = ecdsa();
      signature.initSign(key);
      signature.update(purpose.prefix());
      signature.update(message);
      return new Blob(signature.sign());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot sign with the node's identity", e);
    }
  }

  static boolean verifies(PublicKey key, Purpose purpose, byte[] message, Blob signed) {
    try {
      Signature signature = ecdsa();
      signature.initVerify(key);
      signature.update(purpose.prefix());
      signature.update(message);
      return signature.verify(signed.bytes());
    } catch (SignatureException notASignature) {
      return false;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot check a node's signature", e);
    }
  }

  private static Signature ecdsa() throws GeneralSecurityException {
    return Signature.getInstance("SHA256withECDSA", Ed25519.PROVIDER);
  }
}
