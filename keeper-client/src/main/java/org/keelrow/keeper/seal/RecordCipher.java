package org.keelrow.keeper.seal;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.interfaces.ECPrivateKey;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.HKDFParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.keelrow.net.Identity;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/**
 * Encrypts a node's records for its keepers, with keys derived from its identity. One thread uses
 * it at a time.
 *
 * <p>A sealed value is the answer in clear if there is one, the rest under AES-GCM, a salt, and the
 * length of the clear part. The salt is a MAC of the record, and the AES key a MAC of the salt. So
 * no key encrypts two different things, there is no counter to lose with a disk, and the same
 * record always seals to the same bytes, which the {@link StateDigest} relies on.
 *
 * <p>A record key that a watchtower does not look up is replaced by its account and its AES key
 * wrap (RFC 5649).
 */
public final class RecordCipher {
  /** The most that sealing adds to a write. */
  public static final int OVERHEAD = 56;

  private static final int SALT = 16;
  private static final int TAG = 16;
  private static final int LEAST_WRAPPED = 16;
  private static final int TRAILER = SALT + Integer.BYTES;
  private static final GCMParameterSpec ONLY_NONCE = new GCMParameterSpec(8 * TAG, new byte[12]);

  /** In place of the kind of a key that is hidden. */
  private static final byte HIDDEN = 0x7F;

  private static final int KIND_AT = Integer.BYTES;

  private final Mac salts;
  private final Mac valueKeys;
  private final Cipher wrap;
  private final Cipher unwrap;
  private final Cipher gcm;

  /** The JDK refuses to encrypt twice in a row under one key, even the same bytes. */
  private final SecretKey between = new SecretKeySpec(new byte[32], "AES");

  private byte[] lastSalt = new byte[0];

  public RecordCipher(Identity node) {
    try {
      salts = Mac.getInstance("HmacSHA256");
      salts.init(derive(node, "salts", "HmacSHA256"));
      valueKeys = Mac.getInstance("HmacSHA256");
      valueKeys.init(derive(node, "values", "HmacSHA256"));
      SecretKey forKeys = derive(node, "keys", "AES");
      wrap = Cipher.getInstance("AES/KWP/NoPadding");
      wrap.init(Cipher.ENCRYPT_MODE, forKeys);
      unwrap = Cipher.getInstance("AES/KWP/NoPadding");
      unwrap.init(Cipher.DECRYPT_MODE, forKeys);
      gcm = Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the platform lacks a cipher", e);
    }
  }

  public Write seal(Write plain) {
    try {
      byte[] key = plain.key();
      byte[] value = plain.value();
      return new Write(sealKey(key), value == null ? null : sealValue(key, value));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot seal a record", e);
    }
  }

  /**
   * @throws Malformed unless this node sealed this value under this key
   */
  public Write open(Write sealed) {
    try {
      byte[] key = sealed.key();
      if (key[KIND_AT] == HIDDEN) {
        // The JDK answers some other lengths with unchecked exceptions.
        Malformed.unless(key.length - KIND_AT - 1 >= LEAST_WRAPPED, "a hidden key is cut short");
        key = unwrap.doFinal(key, KIND_AT + 1, key.length - KIND_AT - 1);
      }
      byte[] value = sealed.value();
      return new Write(key, value == null ? null : openValue(key, value));
    } catch (GeneralSecurityException e) {
      throw new Malformed("a record is not as this node sealed it");
    }
  }

  private byte[] sealKey(byte[] key) throws GeneralSecurityException {
    if (key.length <= KIND_AT || key.length > Records.MAX_KEY || Records.account(key) < 0) {
      throw new IllegalArgumentException("not the key of a record: " + Arrays.toString(key));
    }
    // A party's own record has no id to hide.
    if (Records.mayHoldAnswer(key) || (key.length == KIND_AT + 1 && key[KIND_AT] != HIDDEN)) {
      return key;
    }
    byte[] wrapped = wrap.doFinal(key);
    return ByteBuffer.allocate(KIND_AT + 1 + wrapped.length)
        .put(key, 0, KIND_AT)
        .put(HIDDEN)
        .put(wrapped)
        .array();
  }

  private byte[] sealValue(byte[] key, byte[] value) throws GeneralSecurityException {
    int clear = Records.mayHoldAnswer(key) ? Records.answerLength(value) : 0;
    byte[] framedKey = framed(key);
    salts.update(framedKey);
    byte[] salt = Arrays.copyOf(salts.doFinal(value), SALT);
    if (Arrays.equals(salt, lastSalt)) {
      gcm.init(Cipher.ENCRYPT_MODE, between, ONLY_NONCE);
    }
    lastSalt = salt;
    byte[] sealed = new byte[value.length + TAG + TRAILER];
    start(Cipher.ENCRYPT_MODE, salt, framedKey, value, clear, sealed);
    gcm.doFinal(value, clear, value.length - clear, sealed, clear);
    ByteBuffer.wrap(sealed, value.length + TAG, TRAILER).put(salt).putInt(clear);
    return sealed;
  }

  private byte[] openValue(byte[] key, byte[] sealed) throws GeneralSecurityException {
    int length = sealed.length - TAG - TRAILER;
    Malformed.unless(length >= 0, "a sealed record is cut short");
    byte[] salt = new byte[SALT];
    int clear = ByteBuffer.wrap(sealed, length + TAG, TRAILER).get(salt).getInt();
    Malformed.unless(clear >= 0 && clear <= length, "a sealed record has a wrong length");
    byte[] value = new byte[length];
    start(Cipher.DECRYPT_MODE, salt, framed(key), sealed, clear, value);
    gcm.doFinal(sealed, clear, length + TAG - clear, value, clear);
    return value;
  }

  /** Binds the key and the clear part, and copies the latter. */
  private void start(int mode, byte[] salt, byte[] framedKey, byte[] from, int clear, byte[] to)
      throws GeneralSecurityException {
    gcm.init(mode, new SecretKeySpec(valueKeys.doFinal(salt), "AES"), ONLY_NONCE);
    gcm.updateAAD(framedKey);
    gcm.updateAAD(from, 0, clear);
    System.arraycopy(from, 0, to, 0, clear);
  }

  private static byte[] framed(byte[] key) {
    return ByteBuffer.allocate(Short.BYTES + key.length)
        .putShort((short) key.length)
        .put(key)
        .array();
  }

  private static SecretKey derive(Identity node, String use, String algorithm)
      throws GeneralSecurityException {
    byte[] secret = ((ECPrivateKey) node.privateKey()).getS().toByteArray();
    byte[] info = ("keelrow sealed records 1: " + use).getBytes(US_ASCII);
    return KDF.getInstance("HKDF-SHA256")
        .deriveKey(algorithm, HKDFParameterSpec.ofExtract().addIKM(secret).thenExpand(info, 32));
  }
}
