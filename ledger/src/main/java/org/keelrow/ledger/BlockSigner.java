package org.keelrow.ledger;

import java.util.List;
import org.keelrow.ledger.archive.Archive;
import org.keelrow.ledger.archive.Recording;
import org.keelrow.ledger.history.Attestor;
import org.keelrow.ledger.raft.Peers;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Hash;

/** Signs the blocks that a majority has made too, for this replica's next entry in the log. */
final class BlockSigner {
  private final Attestor attestor;
  private final Peers peers;
  private final Archive archive;
  private long signed = -1;

  BlockSigner(Attestor attestor, Peers peers, Archive archive) {
    this.attestor = attestor;
    this.peers = peers;
    this.archive = archive;
  }

  /** It signs only the latest block, which stands for any that it has missed. */
  Entry.Batch batchOf(List<Blob> submissions) {
    // The chain knows a replica by its place among the seats, and notes whenever that changes.
    int seat = Math.max(0, peers.members().indexOf(peers.self()));
    Recording.Tip tip = archive.tip();
    if (tip == null || tip.block().height() <= signed) {
      return new Entry.Batch(submissions, seat, null);
    }
    signed = tip.block().height();
    return new Entry.Batch(submissions, seat, attestor.sign(signed, tip.hash(), Hash.ZERO));
  }
}
