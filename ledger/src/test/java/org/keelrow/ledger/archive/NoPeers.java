package org.keelrow.ledger.archive;

import java.util.concurrent.CompletableFuture;
import org.keelrow.ledger.raft.Peers;

/** A ledger of one replica. */
final class NoPeers implements Peers {
  @Override
  public int self() {
    return 0;
  }

  @Override
  public int count() {
    return 1;
  }

  @Override
  public CompletableFuture<byte[]> call(int peer, byte[] request) {
    throw new AssertionError("it has no peer");
  }
}
