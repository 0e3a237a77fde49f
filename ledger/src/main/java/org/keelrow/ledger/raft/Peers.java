package org.keelrow.ledger.raft;

import java.util.concurrent.CompletableFuture;

/** The way to the other replicas, which are numbered from zero. */
public interface Peers {
  /** This replica's number. */
  int self();

  /** How many replicas there are, this one included. */
  int count();

  /**
   * Hands a request to that replica's {@link ReplicatedLog#serve}. The call fails if no reply comes
   * within a few seconds.
   */
  CompletableFuture<byte[]> call(int peer, byte[] request);
}
