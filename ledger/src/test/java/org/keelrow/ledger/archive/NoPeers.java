package org.keelrow.ledger.archive;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.keelrow.ledger.raft.Peers;

/** A ledger of one replica. */
final class NoPeers implements Peers {
  @Override
  public int self() {
    return 0;
  }

  @Override
  public List<Integer> members() {
    return List.of(0);
  }

  @Override
  public CompletableFuture<byte[]> call(int peer, byte[] request) {
    throw new AssertionError("it has no peer");
  }
}
