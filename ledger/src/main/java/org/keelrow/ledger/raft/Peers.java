package org.keelrow.ledger.raft;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The way to the other replicas, by the numbers of their seats. */
public interface Peers {
  /** This replica's number. */
  int self();

  /** The seats now, in order. This replica's is among them unless it is joining or has left. */
  List<Integer> members();

  default List<Integer> others() {
    return members().stream().filter(seat -> seat != self()).toList();
  }

  /**
   * Hands a request to that replica's {@link ReplicatedLog#serve}. The call fails if no reply comes
   * within a few seconds.
   */
  CompletableFuture<byte[]> call(int peer, byte[] request);
}
