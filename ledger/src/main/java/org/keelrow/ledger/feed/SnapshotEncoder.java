package org.keelrow.ledger.feed;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.wire.DirectoryPage;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.ledger.StatusSnapshot;

/**
 * Encodes followers' snapshots, for one thread. The public statuses are most of each, and when a
 * whole network starts, many want them at one height, so they are encoded once for each.
 */
final class SnapshotEncoder {
  private long height = -1;
  private List<Status> directory = List.of();
  private @Nullable List<DirectoryPage> pages;

  /** At which it has the public statuses already. */
  long height() {
    return height;
  }

  /** For a follower that has those pages of the directory. */
  Parts encode(StatusSnapshot whole, Blob held) {
    Block snapshot = whole.head();
    if (snapshot.height() != height) {
      height = snapshot.height();
      directory = snapshot.statuses().stream().filter(Status::isPublic).toList();
      pages = null;
    }
    Block header = new Block(height, true, snapshot.byLane(), List.of());
    List<Status> own = snapshot.statuses().stream().filter(status -> !status.isPublic()).toList();
    Stream<byte[]> rest = Stream.concat(own.stream(), whole.records().get()).map(Status::encode);
    if (pages == null) {
      pages = DirectoryPage.cut(directory);
    }
    long[] names = new long[held.size() / Long.BYTES];
    In in = new In(held.bytes());
    Arrays.setAll(names, _ -> in.i64());
    return new Parts(
        header,
        new ArrayDeque<>(pages),
        new LongOpenHashSet(names),
        rest.iterator(),
        Parts.PART_BYTES);
  }
}
