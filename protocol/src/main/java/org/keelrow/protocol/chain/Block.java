package org.keelrow.protocol.chain;

import java.util.List;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * A block as followers see it.
 *
 * @param snapshot if so, the statuses are those of all objects at this height, not only the changed
 * @param byLane how many transactions the block had in each {@link Lane}
 * @param statuses at most one for each object
 */
public record Block(long height, boolean snapshot, List<Integer> byLane, List<Status> statuses)
    implements Writable {
  public static final int FORMAT = 1;

  public static Block read(In in) {
    return new Block(
        in.format(FORMAT).count(),
        in.flag(),
        in.list(Lane.values().length, In::id),
        in.list(Integer.MAX_VALUE, Status::read));
  }

  public int transactions() {
    return byLane.stream().mapToInt(Integer::intValue).sum();
  }

  @Override
  public void write(Out out) {
    out.u8(FORMAT).count(height).flag(snapshot).counts(byLane).list(statuses);
  }
}
