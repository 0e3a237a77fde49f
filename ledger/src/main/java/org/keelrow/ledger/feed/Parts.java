package org.keelrow.ledger.feed;

import java.util.Iterator;
import org.keelrow.ledger.wire.BlockPart;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.codec.Out;

/** Cuts a block into parts, each only when it can be sent. */
record Parts(Block header, Iterator<byte[]> statuses) {
  private static final int PART_BYTES = 128 << 10;

  BlockPart next() {
    Out out = new Out();
    while (statuses.hasNext() && out.size() < PART_BYTES) {
      out.raw(statuses.next());
    }
    return new BlockPart(
        header.height(), header.snapshot(), header.byLane(), out.toBytes(), !statuses.hasNext());
  }
}
