package org.keelrow.ledger.feed;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import org.keelrow.ledger.wire.BlockPart;
import org.keelrow.ledger.wire.DirectoryPage;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;

/**
 * Cuts a block into parts, each only when it can be sent.
 *
 * @param directory comes first, in a snapshot
 * @param held the pages that the follower has, which are only named
 */
record Parts(
    Block header,
    Queue<DirectoryPage> directory,
    LongSet held,
    Iterator<byte[]> statuses,
    int partBytes) {
  static final int PART_BYTES = 128 << 10;

  Parts(Block header, Iterator<byte[]> statuses) {
    this(header, statuses, PART_BYTES);
  }

  Parts(Block header, Iterator<byte[]> statuses, int partBytes) {
    this(header, new ArrayDeque<>(0), LongSet.of(), statuses, partBytes);
  }

  BlockPart next() {
    List<Hash> named = new ArrayList<>();
    while (isHeldNext()) {
      named.add(directory.remove().hash());
    }
    Out out = new Out();
    while (hasMore() && !isHeldNext() && out.size() < partBytes) {
      out.raw(directory.isEmpty() ? statuses.next() : directory.remove().statuses().bytes());
    }
    return new BlockPart(
        header.height(), header.snapshot(), header.byLane(), named, out.toBytes(), !hasMore());
  }

  private boolean isHeldNext() {
    return !directory.isEmpty() && held.contains(directory.element().hash().w0());
  }

  private boolean hasMore() {
    return !directory.isEmpty() || statuses.hasNext();
  }
}
