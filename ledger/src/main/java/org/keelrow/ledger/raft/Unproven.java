package org.keelrow.ledger.raft;

import java.io.IOException;
import java.time.Duration;

/**
 * How far this replica relies on one that may be only a copy of a key. Its votes and its word for
 * what it has stored count only once the proven replicas have got nowhere for some seconds.
 */
final class Unproven {
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /** No ledger has had so many elections, and above it there is room for as many again. */
  private static final long HIGHEST_TERM = 1L << 40;

  /** A higher term unseats the leader. */
  private static final Duration BETWEEN_RISES = Duration.ofMinutes(1);

  /** Since when this replica has waited, in a term, for an entry. */
  private record Wait(long term, long index, long sinceNanos) {
    Wait(long term, long index) {
      this(term, index, System.nanoTime());
    }

    boolean isOver() {
      return System.nanoTime() - sinceNanos > PATIENCE.toNanos();
    }
  }

  private final Peers peers;

  // Guarded by this.
  private Wait forStorage = new Wait(-1, -1);
  private Wait forLeader = new Wait(-1, -1);
  private long nextRiseNanos = System.nanoTime();

  Unproven(Peers peers) {
    this.peers = peers;
  }

  /**
   * Whether it may be sent entries up to the last.
   *
   * @param stored the last entry that enough proven replicas hold to commit it
   */
  synchronized boolean mayStore(long term, long last, long stored) {
    if (term > forStorage.term || stored >= forStorage.index) {
      forStorage = new Wait(term, last);
    }
    return stored >= last || forStorage.isOver();
  }

  /** An election has lasted for as long as nothing more has been committed. */
  synchronized void checkMayVote(int voter, long committed) throws IOException {
    if (committed + 1 != forLeader.index) {
      forLeader = new Wait(-1, committed + 1);
    }
    if (!peers.isProven(voter) && !forLeader.isOver()) {
      throw new IOException("the proven replicas may yet elect a leader by themselves");
    }
  }

  boolean isCredible(int peer, long term) {
    return term <= HIGHEST_TERM || peers.isProven(peer);
  }

  /** Takes a reply for none, if its term is higher than this replica's and is not believed. */
  synchronized void checkTerm(int peer, long theirs, long own) throws IOException {
    if (theirs > own && !peers.isProven(peer)) {
      if (!isCredible(peer, theirs) || System.nanoTime() - nextRiseNanos < 0) {
        throw new IOException("replica " + peer + " is not proven, and names term " + theirs);
      }
      nextRiseNanos = System.nanoTime() + BETWEEN_RISES.toNanos();
    }
  }
}
