package org.keelrow.protocol.rules;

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
}
