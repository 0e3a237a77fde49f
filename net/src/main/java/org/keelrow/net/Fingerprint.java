package org.keelrow.net;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.cert.Certificate;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Names a process: the SHA-256 of its TLS certificate, written as 64 hex digits. */
public final class Fingerprint {
  public static final int BYTES = 32;

  private final byte[] bytes;
  private final int hash;

  private Fingerprint(byte[] bytes) {
    this.bytes = bytes;
    this.hash = Arrays.hashCode(bytes);
  }

  public static Fingerprint of(byte[] bytes) {
    if (bytes.length != BYTES) {
      throw new IllegalArgumentException("a fingerprint has 32 bytes, not " + bytes.length);
    }
    return new Fingerprint(bytes.clone());
  }

  public static Fingerprint of(Certificate certificate) {
    try {
      return new Fingerprint(MessageDigest.getInstance("SHA-256").digest(certificate.getEncoded()));
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("the certificate cannot be encoded", e);
    }
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Fingerprint parse(String hex) {
    if (!hex.matches("[0-9a-fA-F]{64}")) {
      throw new IllegalArgumentException("'" + hex + "' is not a fingerprint of 64 hex digits");
    }
    return new Fingerprint(HexFormat.of().parseHex(hex));
  }

  public byte[] bytes() {
    return bytes.clone();
  }

  public boolean matches(byte[] other) {
    return Arrays.equals(bytes, other);
  }

  /** The first eight hex digits, for logs. */
  public String brief() {
    return HexFormat.of().formatHex(bytes, 0, 4);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Fingerprint that && matches(that.bytes);
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @JsonValue
  @Override
  public String toString() {
    return HexFormat.of().formatHex(bytes);
  }
}
