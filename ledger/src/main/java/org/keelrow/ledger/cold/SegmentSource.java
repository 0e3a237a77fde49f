package org.keelrow.ledger.cold;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.keelrow.ledger.raft.Call;
import org.keelrow.ledger.raft.Peers;
import org.keelrow.ledger.wire.ArchiveQuery;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;

/** Another holder of the segments, which hands them out in pieces. */
public interface SegmentSource {
  int PIECE_BYTES = 1 << 20;

  /** A piece is full unless it is the last. */
  CompletableFuture<byte[]> piece(ArchiveQuery.Finished wanted);

  /** The other replicas. */
  static List<SegmentSource> among(Peers peers) {
    return peers.others().stream()
        .<SegmentSource>map(peer -> wanted -> peers.call(peer, Call.FINISHED.with(wanted.encode())))
        .toList();
  }

  /** Throws unless it has got the whole file, with the right hash. */
  default byte[] fetch(Hash segment) throws IOException, InterruptedException {
    Out file = new Out();
    try {
      byte[] piece;
      do {
        piece = piece(new ArchiveQuery.Finished(segment, file.size())).get();
        file.raw(piece);
      } while (piece.length == PIECE_BYTES);
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e);
    }
    byte[] bytes = file.toBytes();
    if (!Hash.of(bytes).equals(segment)) {
      throw new IOException("a replica's copy of segment " + segment + " is damaged");
    }
    return bytes;
  }
}
