package org.keelrow.protocol.chain;

/** The shares of a block, in order of priority. */
public enum Lane {
  /** Answers whose window ends in this block. They always fit. */
  LAST_ANSWERS,
  ANSWERS,
  HAND_OFFS,
  /** The signatures for bare hand-offs. */
  PROOFS,
  CLAIMS,
  REST
}
