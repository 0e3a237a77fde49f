package org.keelrow.ledger.raft;

import java.util.BitSet;

/**
 * One round of asking for votes, which must be won without the help of a bad disk.
 *
 * <p>A replica that has not caught up since it started is in doubt: its disk may be old. Only one
 * disk is bad at a time, so striking out a single vote from among those in doubt leaves no more
 * votes than the sound replicas gave. After a full stop it thus takes three of three, or four of
 * five, to elect a leader.
 */
final class Ballot {
  /** What a voter knows of its disk. */
  enum Voter {
    SOUND,
    IN_DOUBT,
    /** It has lost entries. It says this only if it grants its vote, which its reply hides. */
    DAMAGED
  }

  private final long term;
  private final boolean preVote;
  private final boolean candidateInDoubt;
  private final BitSet asked = new BitSet();
  private boolean struck;
  private boolean heardDamaged;

  Ballot(long term, boolean preVote, boolean candidateInDoubt) {
    this.term = term;
    this.preVote = preVote;
    this.candidateInDoubt = candidateInDoubt;
  }

  /** Adds a request to this round, or returns false if it belongs to another. */
  synchronized boolean admit(long requestTerm, boolean requestIsPreVote, int voter) {
    if (requestTerm != term || requestIsPreVote != preVote || asked.get(voter)) {
      return false;
    }
    asked.set(voter);
    return true;
  }

  /** A damaged voter can be the one that is struck out, but no second one stands in for it. */
  synchronized boolean countsDamaged() {
    boolean first = !heardDamaged;
    heardDamaged = true;
    return first && counts(true);
  }

  /** Whether a granted vote counts. Ratis always counts the candidate's own, so another pays. */
  synchronized boolean counts(boolean voterInDoubt) {
    if (struck || !(voterInDoubt || candidateInDoubt)) {
      return true;
    }
    struck = true;
    return false;
  }
}
