package org.keelrow.protocol.codec;

/** Bytes or values that are not a well-formed document. */
public final class Malformed extends RuntimeException {
  private static final long serialVersionUID = 1;

  public Malformed(String message) {
    super(message);
  }

  public static void unless(boolean condition, String message) {
    if (!condition) {
      throw new Malformed(message);
    }
  }
}
