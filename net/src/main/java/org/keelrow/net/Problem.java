package org.keelrow.net;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * Something that keeps a process, or a party on it, from doing its job.
 *
 * @param cause one of a few fixed names, such as {@code disk_full}; it becomes a metric's label
 * @param detail what is wrong, in words that anyone who can reach the process may read
 */
public record Problem(Kind kind, String cause, String detail) {
  public static final String CANNOT_START = "cannot_start";

  /** The process may have the only copy of that key. */
  public static final Problem KEY_GONE =
      fault(
          CANNOT_START,
          "signs with a key that its keys file has lost: put the file back from a backup, or else move the money before it stops");

  /** A node's disk and keepers lack a recovery or restore that the ledger names. */
  public static final Problem SUPERSEDED =
      fault(
          "superseded",
          "has records that a later recovery or restore left behind, as the ledger shows. If that copy"
              + " runs, remove this one. Otherwise name that copy's keepers with keelrow keeper use."
              + " If they are all gone for good, run keelrow recover");

  public enum Kind {
    /** The process waits for others, and goes on by itself once they answer. */
    @JsonProperty("waiting")
    WAITING,
    /** Some or all of its work is not done until an operator acts. */
    @JsonProperty("fault")
    FAULT,
    /** It still does its job, and so counts as ready, but an operator should act. */
    @JsonProperty("warning")
    WARNING,
    /**
     * Nothing is wrong: it is a copy of a node that is ready to take over, and so takes no work.
     */
    @JsonProperty("standby")
    STANDBY
  }

  /** The detail is "waits for" and then {@code what}. */
  public static Problem waitingFor(String cause, String what) {
    return new Problem(Kind.WAITING, cause, "waits for " + what);
  }

  public static Problem fault(String cause, String detail) {
    return new Problem(Kind.FAULT, cause, detail);
  }

  /** Whether or not the process runs now, this file would keep it down. */
  public static Problem cannotStart(ConfigException why) {
    return fault(CANNOT_START, "could not start as its files are now: " + why.getMessage());
  }

  public static Problem warning(String cause, String detail) {
    return new Problem(Kind.WARNING, cause, detail);
  }

  public boolean preventsReadiness() {
    return kind != Kind.WARNING;
  }
}
