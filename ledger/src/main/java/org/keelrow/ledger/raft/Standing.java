package org.keelrow.ledger.raft;

import java.io.IOException;
import java.util.BitSet;

/**
 * How far this replica may trust its own disk since it started.
 *
 * <p>An old disk has forgotten terms and votes as well as entries. So the replica takes no part
 * until a majority's worth of <em>others</em> have told it their terms: any election that it once
 * helped to win has a voter among them. It then follows no leader below the highest of those terms
 * and votes only above it. It stays in doubt (see {@link Ballot}) until it has applied an entry
 * that it appended after starting, and so holds everything that was committed before.
 */
final class Standing {
  private final int othersNeeded;
  private final BitSet heard = new BitSet();
  private long highestTerm;
  private volatile boolean caughtUp;

  Standing(int replicas) {
    this.othersNeeded = Math.min(replicas / 2 + 1, replicas - 1);
  }

  synchronized void heard(int peer, long term) {
    if (!knowsTerms()) {
      heard.set(peer);
      highestTerm = Math.max(highestTerm, term);
    }
  }

  synchronized boolean knowsTerms() {
    return heard.cardinality() >= othersNeeded;
  }

  /** The highest term that this replica can have taken part in before it started. */
  synchronized long floor() throws IOException {
    if (!knowsTerms()) {
      throw new IOException("starting: has not heard from " + othersNeeded + " other replicas yet");
    }
    return highestTerm;
  }

  void checkMayVoteIn(long term) throws IOException {
    if (term <= floor()) {
      throw new IOException("may have voted in term " + term + " before starting");
    }
  }

  void caughtUp() {
    caughtUp = true;
  }

  boolean inDoubt() {
    return !caughtUp;
  }
}
