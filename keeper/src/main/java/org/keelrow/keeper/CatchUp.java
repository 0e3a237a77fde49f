package org.keelrow.keeper;

import static org.keelrow.keeper.quorum.Position.START;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.client.Lineage;
import org.keelrow.keeper.disk.IncomingCopy;
import org.keelrow.keeper.disk.Vault;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.keeper.seal.Proofs;
import org.keelrow.keeper.seal.Seal;
import org.keelrow.keeper.wire.Source;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Fingerprint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches what a replica lacks from a keeper that is ahead, or takes a copy from its node. It keeps
 * only what the node is proven to have written. It blocks, so it has its own thread.
 */
record CatchUp(Vault vault, SyncLoop loop, Fingerprint node, Source peer) {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);

  /** The other keeper is busy saving, so one full copy takes at most 50 MB a second from it. */
  private static final long COPY_NANOS_PER_BYTE = 20;

  /** The other log lacks saves that this keeper holds, so only an operator can choose. */
  static final class Forked extends IOException {
    Forked(String message) {
      super(message);
    }
  }

  void run() throws IOException, InterruptedException {
    if (loop.call(() -> replica().condition()) == Replica.Condition.DAMAGED) {
      mend();
      return;
    }
    Proofs proofs = proofs();
    List<Position> after = loop.call(() -> replica().fetchAfter(null));
    while (!after.isEmpty()) {
      after =
          switch (peer.fetch(after)) {
            case Message.Entries claimed -> take(claimed, after, proofs);
            case Message.Copy first ->
                copy(first) || goBackTo(first, proofs)
                    ? loop.call(() -> replica().fetchAfter(null))
                    : List.of();
            default -> throw new IOException("the keeper sent something else than was asked");
          };
    }
  }

  /** Returns whether the copy has replaced the replica's records. */
  boolean copy(Message.Copy first) throws IOException, InterruptedException {
    if (!loop.call(() -> replica().wantsCopy(first.position()))) {
      return false;
    }
    if (first.position().isSealed()) {
      requireSameOrigin(proofs().sealOf(first));
    }
    return download(first, List.of());
  }

  /** A peer that is asked for a copy makes a fresh one, so a later try may do. */
  private void mend() throws IOException, InterruptedException {
    if (!(peer.fetch(List.of()) instanceof Message.Copy first && copy(first))) {
      throw new IOException("its copy is older than the damaged records here");
    }
  }

  /** Takes an earlier copy, if the entries after it prove that our records were never saved. */
  private boolean goBackTo(Message.Copy offered, Proofs proofs)
      throws IOException, InterruptedException {
    Position head = loop.call(() -> replica().head());
    if (!head.isSealed() || !loop.call(() -> replica().committed()).isAfter(offered.position())) {
      return false;
    }
    List<Entry> claimed = peer.entriesAfter(offered, new Position(head.epoch(), head.seq() + 1));
    List<Entry> after = proofs.proven(new Message.Entries(head, 0, claimed)).entries();
    if (!loop.call(() -> replica().isPassedBy(offered.position(), after))) {
      return false;
    }
    requireSameOrigin(proofs.sealOf(after.getLast()));
    return peer.fetch(List.of()) instanceof Message.Copy first
        && first.position().equals(offered.position())
        && download(first, after);
  }

  private boolean download(Message.Copy first, List<Entry> after)
      throws IOException, InterruptedException {
    boolean holdsRecords = holdsRecords();
    Lineage ofSaved = new Lineage(holdsRecords ? loop.call(() -> vault.saved(node)) : START);
    Lineage ofHeld = new Lineage(holdsRecords ? loop.call(() -> replica().committed()) : START);
    Lineage ofTail = new Lineage(loop.call(() -> replica().head()));
    ofSaved.see(first.position());
    after.forEach(ofSaved::see);
    after.forEach(ofHeld::see);
    requireNoFork(ofSaved);
    LOG.info("Copying all records of node {}", node.brief());
    try (IncomingCopy copy = vault.beginCopy()) {
      if (!first.position().isSealed() && loop.call(() -> replica().takesUnsealed())) {
        peer.readCopy(first, run -> add(copy, run));
      } else {
        proofs()
            .readCopy(
                peer,
                first,
                records -> {
                  ofSaved.see(records);
                  ofHeld.see(records);
                  ofTail.see(records);
                  requireNoFork(ofSaved);
                  add(copy, Writes.encode(records));
                });
      }
      copy.finish();
      if (ofHeld.isForked()) {
        LOG.warn(
            "The copy of node {} lacks records that this keeper had copied, and that are not known"
                + " to be saved. They are kept in {}",
            node.brief(),
            vault.keepRecordsAside(node));
      }
      return loop.call(
          () -> {
            if (ofTail.isForked()) {
              vault.keepDropped(node, replica().stored().tail());
            }
            return vault.install(node, copy, first.position(), after);
          });
    }
  }

  Proofs proofs() {
    return new Proofs(
        node, loop.call(() -> replica().promise()), loop.call(() -> replica().takesUnsealed()));
  }

  private List<Position> take(Message.Entries claimed, List<Position> asked, Proofs proofs)
      throws IOException {
    if (claimed.entries().isEmpty()) {
      return List.of();
    }
    Message.Entries fetched = proofs.proven(claimed);
    if (fetched.entries().isEmpty() || !asked.contains(fetched.entries().getFirst().previous())) {
      throw new IOException("the keeper sent entries that are not the node's next ones");
    }
    return loop.call(
        () -> {
          boolean wasInStep = replica().isInStep();
          return !vault.hasRoomFor(node, fetched.entries())
                  || !replica().onEntries(fetched)
                  || wasInStep
              ? List.of()
              : replica().fetchAfter(fetched.entries().getLast().position());
        });
  }

  /** A node that once ran on empty or old disks has two logs, and only its operator can choose. */
  private void requireSameOrigin(@Nullable Seal theirs) throws IOException {
    Seal ours = ourSeal();
    if (theirs != null && holdsRecords() && theirs.origin() != (ours == null ? 0 : ours.origin())) {
      throw new Forked(
          "that log was begun without the records that this keeper holds, so they are kept. To"
              + " give them up, move this keeper's data away");
    }
  }

  private static void requireNoFork(Lineage ofSaved) throws IOException {
    if (ofSaved.isForked()) {
      throw new Forked(
          "that log lacks saves that this keeper holds, as when the node has run on keepers with"
              + " old disks, so they are kept. To go on from them, move away the data that holds"
              + " that log. To give them up, move this keeper's data away");
    }
  }

  private boolean holdsRecords() {
    Seal ours = ourSeal();
    Position committed = loop.call(() -> replica().committed());
    return ours == null
        ? !committed.isSealed() && !committed.equals(START)
        : ours.state().records() > 0;
  }

  private @Nullable Seal ourSeal() {
    return loop.call(() -> Optional.ofNullable(vault.seal(node))).orElse(null);
  }

  private static void add(IncomingCopy copy, byte[] run) throws InterruptedException {
    copy.add(run);
    Thread.sleep(Duration.ofNanos(run.length * COPY_NANOS_PER_BYTE));
  }

  private Replica replica() {
    return vault.replica(node);
  }
}
