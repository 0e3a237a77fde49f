package org.keelrow.ledger.client;

import java.util.List;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Lane;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * How busy the ledger is.
 *
 * @param recent the latest blocks, oldest first, without their statuses
 * @param waiting how many transactions or answers are queued in each {@link Lane}
 * @param openDisputes how many windows are open
 * @param endingFirst the objects whose windows end soonest
 */
public record Overview(
    long height,
    List<Block> recent,
    List<Integer> waiting,
    int openDisputes,
    List<Status> endingFirst)
    implements Writable {
  /** The most entries in each list. */
  public static final int LISTED = 100;

  public static Overview read(In in) {
    return new Overview(
        in.count(),
        in.list(LISTED, Block::read),
        in.list(Lane.values().length, In::id),
        in.id(),
        in.list(LISTED, Status::read));
  }

  @Override
  public void write(Out out) {
    out.count(height).list(recent).counts(waiting).count(openDisputes).list(endingFirst);
  }
}
