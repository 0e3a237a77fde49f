package org.keelrow.ledger.feed;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.wire.Request.Follow;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.ledger.StatusSnapshot;

/**
 * Encodes followers' snapshots, for one thread. The public statuses are most of each, and when a
 * whole network starts, many want them at one height, so they are encoded once for each.
 */
final class SnapshotEncoder {
  private long height = -1;
  private List<byte[]> directory = List.of();

  /** For a follower of these accounts, or of all. */
  Parts encode(StatusSnapshot whole, @Nullable IntSet accounts) {
    Block snapshot = whole.head();
    Block header = new Block(snapshot.height(), true, snapshot.byLane(), List.of());
    boolean ownOnly = accounts != null && accounts.contains(Follow.WITHOUT_DIRECTORY);
    List<Status> own =
        snapshot.statuses().stream()
            .filter(
                status ->
                    ownOnly
                        ? !Collections.disjoint(accounts, status.accounts())
                        : !status.isPublic())
            .toList();
    List<byte[]> shared = ownOnly ? List.of() : directoryOf(snapshot);
    Stream<byte[]> rest = Stream.concat(own.stream(), whole.records().get()).map(Status::encode);
    return new Parts(header, Stream.concat(shared.stream(), rest).iterator());
  }

  private List<byte[]> directoryOf(Block snapshot) {
    if (snapshot.height() != height) {
      Stream<Status> shared = snapshot.statuses().stream().filter(Status::isPublic);
      Parts parts = new Parts(snapshot, shared.map(Status::encode).iterator());
      List<byte[]> pieces = new ArrayList<>();
      while (parts.statuses().hasNext()) {
        pieces.add(parts.next().statuses());
      }
      directory = pieces;
      height = snapshot.height();
    }
    return directory;
  }
}
