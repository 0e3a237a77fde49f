package org.keelrow.keeper;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.keelrow.keeper.disk.IncomingCopy;
import org.keelrow.keeper.disk.Vault;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.keeper.wire.Download;
import org.keelrow.net.Fingerprint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches what a replica lacks from a keeper that is ahead. It blocks, so it has its own thread.
 */
record CatchUp(Vault vault, SyncLoop loop, Fingerprint node, Download peer) {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);

  /** The other keeper is busy saving, so one full copy takes at most 50 MB a second from it. */
  private static final long COPY_NANOS_PER_BYTE = 20;

  void run() throws IOException, InterruptedException {
    List<Position> after = loop.call(() -> replica().fetchAfter(null));
    while (!after.isEmpty()) {
      after =
          switch (peer.fetch(after)) {
            case Message.Entries entries -> loop.call(() -> take(entries));
            case Message.Copy first -> copy(first);
            default -> throw new IOException("the keeper sent something else than was asked");
          };
    }
  }

  private List<Position> take(Message.Entries fetched) {
    boolean wasInStep = replica().isInStep();
    if (!replica().onEntries(fetched) || wasInStep) {
      return List.of();
    }
    return replica().fetchAfter(fetched.entries().getLast().position());
  }

  private List<Position> copy(Message.Copy first) throws IOException, InterruptedException {
    LOG.info("Copying all records of node {} from another keeper", node.brief());
    try (IncomingCopy copy = vault.beginCopy()) {
      peer.readCopy(
          first,
          writes -> {
            copy.add(writes);
            Thread.sleep(Duration.ofNanos(writes.length * COPY_NANOS_PER_BYTE));
          });
      copy.finish();
      return loop.call(
          () ->
              vault.install(node, copy, first.position()) ? replica().fetchAfter(null) : List.of());
    }
  }

  private Replica replica() {
    return vault.replica(node);
  }
}
