package org.keelrow.ledger.client;

import java.util.List;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.ledger.Ledger;

/**
 * The bytes of the transactions and answers in the latest blocks that a replica has made.
 *
 * @param bytes oldest first; the last is that of the block at this height
 */
public record BlockSizes(long height, List<Long> bytes) implements Writable {
  public static BlockSizes read(In in) {
    return new BlockSizes(in.count(), in.list(Ledger.SIZES_KEPT, In::count));
  }

  @Override
  public void write(Out out) {
    out.count(height).count(bytes.size());
    bytes.forEach(out::count);
  }
}
