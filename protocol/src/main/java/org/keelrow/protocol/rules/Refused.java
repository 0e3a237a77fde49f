package org.keelrow.protocol.rules;

import java.util.function.Supplier;
import org.keelrow.protocol.codec.Malformed;

/** An expected refusal, thrown before anything has changed. */
public final class Refused extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Refusal code;
  private final String detail;

  Refused(Refusal code, String detail) {
    super(detail, null, false, false);
    this.code = code;
    this.detail = detail;
  }

  public Refusal code() {
    return code;
  }

  public String detail() {
    return detail;
  }

  /** Runs something on bytes from outside, so that a malformed value is only a refusal. */
  public static <T> T ifMalformed(Supplier<T> work) {
    try {
      return work.get();
    } catch (Malformed malformed) {
      throw Refusal.INVALID.because(String.valueOf(malformed.getMessage()));
    }
  }
}
