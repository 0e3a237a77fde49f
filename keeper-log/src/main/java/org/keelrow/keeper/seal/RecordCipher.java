package org.keelrow.keeper.seal;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.interfaces.ECPrivateKey;
import java.util.Arrays;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import javax.crypto.spec.HKDFParameterSpec;
import javax.crypto.spec.IvParameterSpec;
import org.keelrow.net.Identity;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/**
 * Encrypts a node's records for its keepers, with keys derived from its {@link LogKey}. One thread
 * uses it at a time.
 *
 * <p>A sealed value is the answer in clear if there is one, the rest under AES-CTR, a tag, and the
 * length of the clear part. The tag is an HMAC of the whole record, and is also where the counter
 * starts: this is the SIV construction (Rogaway and Shrimpton, 2006). So there is no counter to
 * lose with a disk, and the same record always seals to the same bytes, which the {@link
 * StateDigest} relies on.
 *
 * <p>A record key that a keeper has no use for is replaced by its account and its AES key wrap (RFC
 * 5649).
 */
public final class RecordCipher {
  /** The most that sealing adds to a write. */
  public static final int OVERHEAD = 40;

  private static final int TAG = 16;
  private static final int LEAST_WRAPPED = 16;

  /** The tag, and three bytes of length, which is enough for the largest batch. */
  private static final int TRAILER = TAG + 3;

  /** In place of the kind of a key that is hidden. */
  private static final byte HIDDEN = 0x7F;

  private static final int KIND_AT = Integer.BYTES;

  private final Mac tags;
  private final SecretKey forValues;
  private final Cipher counter;
  private final Cipher wrap;
  private final Cipher unwrap;

  public RecordCipher(Identity node) {
    try {
      tags = Mac.getInstance("HmacSHA256");
      tags.init(derive(node, "tags", "HmacSHA256"));
      forValues = derive(node, "values", "AES");
      counter = Cipher.getInstance("AES/CTR/NoPadding");
      SecretKey forKeys = derive(node, "keys", "AES");
      wrap = Cipher.getInstance("AES/KWP/NoPadding");
      wrap.init(Cipher.ENCRYPT_MODE, forKeys);
      unwrap = Cipher.getInstance("AES/KWP/NoPadding");
      unwrap.init(Cipher.DECRYPT_MODE, forKeys);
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
      Malformed.unless(isKeyOfARecord(key), "a key is not that of a record");
      byte[] value = sealed.value();
      return new Write(key, value == null ? null : openValue(key, value));
    } catch (GeneralSecurityException e) {
      throw new Malformed("a record is not as this node sealed it");
    }
  }

  /** A short tag of a number. No record has an empty key, so it is not part of a record's. */
  public int tagOf(long number) {
    byte[] value = ByteBuffer.allocate(Long.BYTES).putLong(number).array();
    return ByteBuffer.wrap(tag(new byte[0], 0, value)).getInt();
  }

  /** A cache keeps its own notes under the others. */
  private static boolean isKeyOfARecord(byte[] key) {
    return key.length > KIND_AT && key.length <= Records.MAX_KEY && Records.account(key) >= 0;
  }

  private byte[] sealKey(byte[] key) throws GeneralSecurityException {
    if (!isKeyOfARecord(key)) {
      throw new IllegalArgumentException("not the key of a record: " + Arrays.toString(key));
    }
    // A party's own record has no id to hide.
    if (Records.mayHoldAnswer(key)
        || Records.isInClear(key)
        || Junction.of(key) != null
        || (key.length == KIND_AT + 1 && key[KIND_AT] != HIDDEN)) {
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
    int answer = Records.mayHoldAnswer(key) ? Records.answerLength(key, value) : 0;
    int clear = Records.isInClear(key) ? value.length : answer;
    byte[] tag = tag(key, clear, value);
    byte[] sealed = new byte[value.length + TRAILER];
    crypt(tag, value, clear, value.length, sealed);
    ByteBuffer.wrap(sealed, value.length, TRAILER)
        .put(tag)
        .put((byte) (clear >> Short.SIZE))
        .putShort((short) clear);
    return sealed;
  }

  private byte[] openValue(byte[] key, byte[] sealed) throws GeneralSecurityException {
    int length = sealed.length - TRAILER;
    Malformed.unless(length >= 0, "a sealed record is cut short");
    byte[] tag = new byte[TAG];
    ByteBuffer trailer = ByteBuffer.wrap(sealed, length, TRAILER).get(tag);
    int clear = trailer.get() << Short.SIZE | Short.toUnsignedInt(trailer.getShort());
    Malformed.unless(clear >= 0 && clear <= length, "a sealed record has a wrong length");
    byte[] value = new byte[length];
    crypt(tag, sealed, clear, length, value);
    if (!MessageDigest.isEqual(tag, tag(key, clear, value))) {
      throw new AEADBadTagException();
    }
    return value;
  }

  private byte[] tag(byte[] key, int clear, byte[] value) {
    tags.update(ByteBuffer.allocate(Long.BYTES).putInt(key.length).putInt(clear).array());
    tags.update(key);
    return Arrays.copyOf(tags.doFinal(value), TAG);
  }

  /** Copies the clear part, and encrypts or decrypts the rest, which in this mode is the same. */
  private void crypt(byte[] tag, byte[] from, int clear, int length, byte[] to)
      throws GeneralSecurityException {
    System.arraycopy(from, 0, to, 0, clear);
    counter.init(Cipher.ENCRYPT_MODE, forValues, new IvParameterSpec(tag));
    counter.doFinal(from, clear, length - clear, to, clear);
  }

  private static SecretKey derive(Identity node, String use, String algorithm)
      throws GeneralSecurityException {
    byte[] secret = ((ECPrivateKey) node.privateKey()).getS().toByteArray();
    byte[] info = ("keelrow sealed records 1: " + use).getBytes(US_ASCII);
    return KDF.getInstance("HKDF-SHA256")
        .deriveKey(algorithm, HKDFParameterSpec.ofExtract().addIKM(secret).thenExpand(info, 32));
  }
}
