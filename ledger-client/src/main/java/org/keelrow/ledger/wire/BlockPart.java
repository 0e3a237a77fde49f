package org.keelrow.ledger.wire;

import java.util.List;
import org.keelrow.protocol.chain.Lane;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;

/**
 * A piece of a block, which can be far larger than a frame.
 *
 * @param pages those of the directory that come first, and that the follower has
 * @param statuses encoded one after another
 * @param last whether the block ends here
 */
public record BlockPart(
    long height,
    boolean snapshot,
    List<Integer> byLane,
    List<Hash> pages,
    byte[] statuses,
    boolean last)
    implements Writable {
  public BlockPart(
      long height, boolean snapshot, List<Integer> byLane, byte[] statuses, boolean last) {
    this(height, snapshot, byLane, List.of(), statuses, last);
  }

  public static BlockPart read(In in) {
    return new BlockPart(
        in.count(),
        in.flag(),
        in.list(Lane.values().length, In::id),
        in.list(Integer.MAX_VALUE, Hash::read),
        in.bytes(Frames.MAX_BYTES),
        in.flag());
  }

  @Override
  public void write(Out out) {
    out.count(height).flag(snapshot).counts(byLane).list(pages).bytes(statuses).flag(last);
  }
}
