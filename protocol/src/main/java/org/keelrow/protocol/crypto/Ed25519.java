package org.keelrow.protocol.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.PublicKey;
import java.security.SignatureException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.HexFormat;
import java.util.concurrent.atomic.LongAdder;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;

/**
 * Ed25519 with one verifier everywhere: libraries disagree on signatures that a key's owner can
 * craft, and a signature that a party accepts and the ledger refuses is lost money.
 */
public final class Ed25519 implements Scheme {
  public static final Ed25519 SCHEME = new Ed25519();

  private static final byte[] PRIVATE_DER =
      HexFormat.of().parseHex("302e020100300506032b657004220420");
  private static final byte[] PUBLIC_DER = HexFormat.of().parseHex("302a300506032b6570032100");

  /**
   * The native provider. Others take it from here, since it must be set up before its first use.
   */
  public static final Provider PROVIDER = provider();

  private static final ThreadLocal<java.security.Signature> ENGINE =
      ThreadLocal.withInitial(
          () -> unchecked(() -> java.security.Signature.getInstance("Ed25519", PROVIDER)));

  private final LongAdder made = new LongAdder();
  private final LongAdder checked = new LongAdder();

  private Ed25519() {}

  /** Signatures made by this process. */
  public long made() {
    return made.sum();
  }

  /** Signatures checked by this process. */
  public long checked() {
    return checked.sum();
  }

  @Override
  public Signer signer(byte[] seed) {
    Malformed.unless(seed.length == 32, "a key seed is 32 bytes");
    byte[] publicKey = new byte[32];
    org.bouncycastle.math.ec.rfc8032.Ed25519.generatePublicKey(seed, 0, publicKey, 0);
    byte[] der = new Out().raw(PRIVATE_DER).raw(seed).toBytes();
    PrivateKey key = unchecked(() -> keys().generatePrivate(new PKCS8EncodedKeySpec(der)));
    return new Signer() {
      @Override
      public Blob publicKey() {
        return new Blob(publicKey);
      }

      @Override
      public Signature sign(Hash digest) {
        made.increment();
        return unchecked(
            () -> {
              java.security.Signature engine = ENGINE.get();
              engine.initSign(key);
              engine.update(digest.encode());
              return new Signature(engine.sign());
            });
      }
    };
  }

  @Override
  public Verifier verifier(Blob publicKey) {
    byte[] der = new Out().raw(PUBLIC_DER).raw(publicKey.bytes()).toBytes();
    PublicKey key = unchecked(() -> keys().generatePublic(new X509EncodedKeySpec(der)));
    return (digest, signature) -> {
      checked.increment();
      return unchecked(
          () -> {
            java.security.Signature engine = ENGINE.get();
            engine.initVerify(key);
            engine.update(digest.encode());
            try {
              return engine.verify(signature);
            } catch (SignatureException malformed) {
              return false;
            }
          });
    };
  }

  @Override
  public boolean isSound(Blob publicKey) {
    return publicKey.size() == 32
        && org.bouncycastle.math.ec.rfc8032.Ed25519.validatePublicKeyFull(publicKey.bytes(), 0);
  }

  private static Provider provider() {
    System.setProperty("com.amazon.corretto.crypto.provider.registerEdKeyFactory", "true");
    return AmazonCorrettoCryptoProvider.INSTANCE;
  }

  private static KeyFactory keys() throws GeneralSecurityException {
    return KeyFactory.getInstance("Ed25519", PROVIDER);
  }

  private interface Call<T> {
    T call() throws GeneralSecurityException;
  }

  private static <T> T unchecked(Call<T> call) {
    try {
      return call.call();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
