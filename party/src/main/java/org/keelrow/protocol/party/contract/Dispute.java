package org.keelrow.protocol.party.contract;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Status;

/**
 * Where a claim on a contract stands. It can come in any {@link Phase}, and only a thaw ends it.
 */
sealed interface Dispute {

  record None() implements Dispute {
    static final None NOW = new None();
  }

  /** This end has decided to claim it, and the ledger does not show that yet. */
  record Claiming() implements Dispute {
    @Override
    public boolean claimedHere() {
      return true;
    }
  }

  /** The claim's window is open. */
  record Contested(Status.Contract status, boolean claimedHere) implements Dispute {}

  /** The window has ended, and the version that the status shows stands. */
  record Frozen(Status.Contract status, boolean claimedHere) implements Dispute {}

  static Dispute of(Status.@Nullable Contract status, boolean claimedHere) {
    if (status == null) {
      return claimedHere ? new Claiming() : None.NOW;
    }
    return status.window() == null
        ? new Frozen(status, claimedHere)
        : new Contested(status, claimedHere);
  }

  /** Whether this end decided to claim it, whoever's claim the ledger took. */
  default boolean claimedHere() {
    return false;
  }

  default Status.@Nullable Contract status() {
    return null;
  }
}
