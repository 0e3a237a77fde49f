package org.keelrow.protocol.rules;

import org.keelrow.protocol.codec.In;

/** Stable reasons for refusing a request, a message or a transaction. Only ever appended to. */
public enum Refusal {
  INVALID,
  NOT_FOUND,
  /** The object is not in a state that allows this. */
  WRONG_STATE,
  /** A queue is full. Retry later. */
  OVERLOADED,
  /** The request id was used for a different request. */
  REQUEST_REUSED,
  INSUFFICIENT_FUNDS,
  NO_PATH,
  NO_CAPACITY,
  RATE_TOO_LOW,
  /** A party's limits or standing policy forbid it. */
  DECLINED,
  /** The other end wants a person to approve it first. */
  NEEDS_APPROVAL,
  REJECTED,
  EXPIRED,
  /** A claim on the object is open or has ended. */
  DISPUTED,
  CONTRACT_ENDED,
  BAD_SIGNATURE,
  /** The ledger already has this, or something higher. */
  ALREADY_DONE,
  /** The other party does not have the grounds for this yet. */
  NOT_READY,
  /** A repeat is too old to tell whether an earlier try was done. */
  TOO_OLD,
  /** The contract has changed since the version that an ask was made on. */
  STALE,
  /** The limits of the token that asks forbid it. No party sends this to another. */
  FORBIDDEN;

  private static final Refusal[] VALUES = values();

  public static Refusal read(In in) {
    return in.choice(VALUES);
  }

  /** Whether it tells a client to repeat its request, and so ends nothing. */
  public boolean isTransient() {
    return this == OVERLOADED || this == NOT_READY;
  }

  public Refused because(String detail) {
    return new Refused(this, detail);
  }

  public void unless(boolean condition, String detail) {
    if (!condition) {
      throw because(detail);
    }
  }
}
