package org.keelrow.protocol.party.channel;

import org.keelrow.protocol.chain.Status;

/** Where a channel stands with the ledger. It never opens again. */
sealed interface ChannelPhase {
  record Open() implements ChannelPhase {
    static final Open NOW = new Open();
  }

  /** This party signs nothing more for it (rule 7). */
  sealed interface Claimed extends ChannelPhase {
    /** When this party decided to claim it, or first saw a claim. */
    long since();

    /** Whether this party decided to claim it, whoever's claim the ledger took. */
    boolean claimedHere();
  }

  /** This party has decided to claim it, and the ledger does not show that yet. */
  record Claiming(long since) implements Claimed {
    @Override
    public boolean claimedHere() {
      return true;
    }
  }

  /** The ledger has shown a claim. */
  record Disputed(long since, boolean claimedHere) implements Claimed {}

  /** The window has ended, and the version that the status shows stands. */
  record Closed(long since, boolean claimedHere) implements Claimed {}

  /** The phase of a channel that has been claimed since a height. */
  static Claimed claimed(Status.Channel status, long since, boolean claimedHere) {
    if (status.closed()) {
      return new Closed(since, claimedHere);
    }
    return status.isUsable() && claimedHere
        ? new Claiming(since)
        : new Disputed(since, claimedHere);
  }
}
