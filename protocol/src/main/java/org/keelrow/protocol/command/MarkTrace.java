package org.keelrow.protocol.command;

/** What a contract shows of one of this end's marks, which may have no request record. */
public enum MarkTrace {
  /** It was not made on this contract. */
  NONE,
  /** It is signed, or is among the contract's last steps. */
  FOUND,
  /** It is not among them, but the contract has had more steps than it keeps. */
  MAYBE_DROPPED
}
