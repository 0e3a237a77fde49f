package org.keelrow.ledger.raft;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * One round of asking for votes, which must be won without the help of a bad disk.
 *
 * <p>A replica that has not caught up since it started is in doubt: its disk may be old. Only one
 * disk is bad at a time, so striking out a single vote from among those in doubt leaves no more
 * votes than the sound replicas gave. After a full stop it thus takes three of three, or four of
 * five, to elect a leader. During a change of replicas, that holds for the old group and the new.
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
  private final Set<Integer> asked = new HashSet<>();

  /** The groups in which no vote has been struck out yet. */
  private final List<List<Integer>> unstruck;

  private boolean heardDamaged;

  Ballot(long term, boolean preVote, boolean candidateInDoubt, List<List<Integer>> groups) {
    this.unstruck = new ArrayList<>(groups);
    this.term = term;
    this.preVote = preVote;
    this.candidateInDoubt = candidateInDoubt;
  }

  /** Adds a request to this round, or returns false if it belongs to another. */
  synchronized boolean admit(long requestTerm, boolean requestIsPreVote, int voter) {
    return requestTerm == term && requestIsPreVote == preVote && asked.add(voter);
  }

  /** A damaged voter can be the one that is struck out, but no second one stands in for it. */
  synchronized boolean countsDamaged(int voter) {
    boolean first = !heardDamaged;
    heardDamaged = true;
    return first && counts(voter, true);
  }

  /** Whether a granted vote counts. Ratis always counts the candidate's own, so another pays. */
  synchronized boolean counts(int voter, boolean voterInDoubt) {
    return !(voterInDoubt || candidateInDoubt)
        || !unstruck.removeIf(group -> group.contains(voter));
  }
}
