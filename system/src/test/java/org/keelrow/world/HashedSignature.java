package org.keelrow.world;

import java.math.BigInteger;
import java.security.KeyFactory;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.interfaces.ECPrivateKey;
import java.security.interfaces.ECPublicKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Stands in for the native ECDSA, whose signatures are random even in their length. It is a hash of
 * the public key and the message.
 */
final class HashedSignature extends Signature {
  private static final Map<BigInteger, PublicKey> PUBLIC_KEYS = new HashMap<>();

  private final MessageDigest hash =
      Reflection.unchecked(() -> MessageDigest.getInstance("SHA-512"));
  private byte[] key = {};

  HashedSignature() {
    super("SHA256withECDSA");
  }

  @Override
  protected void engineInitVerify(PublicKey publicKey) {
    key = ((ECPublicKey) publicKey).getW().getAffineX().toByteArray();
    hash.reset();
  }

  @Override
  protected void engineInitSign(PrivateKey privateKey) {
    engineInitVerify(
        PUBLIC_KEYS.computeIfAbsent(((ECPrivateKey) privateKey).getS(), _ -> publicOf(privateKey)));
  }

  @Override
  protected void engineUpdate(byte one) {
    hash.update(one);
  }

  @Override
  protected void engineUpdate(byte[] bytes, int from, int length) {
    hash.update(bytes, from, length);
  }

  @Override
  protected byte[] engineSign() {
    return hash.digest(key);
  }

  @Override
  protected boolean engineVerify(byte[] signature) {
    return Arrays.equals(engineSign(), signature);
  }

  @Override
  @Deprecated
  protected void engineSetParameter(String name, Object value) {
    throw new UnsupportedOperationException();
  }

  @Override
  @Deprecated
  protected Object engineGetParameter(String name) {
    throw new UnsupportedOperationException();
  }

  private static PublicKey publicOf(PrivateKey key) {
    var encoded = new PKCS8EncodedKeySpec(key.getEncoded());
    Object jdks =
        Reflection.unchecked(() -> KeyFactory.getInstance("EC", "SunEC").generatePrivate(encoded));
    return (PublicKey) Reflection.call(jdks, "calculatePublicKey");
  }
}
