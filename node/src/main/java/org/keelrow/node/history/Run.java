package org.keelrow.node.history;

import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * What one piece of a segment holds.
 *
 * @param account whose events they are
 * @param first the number of its first event, or record of the audit trail
 * @param latest as {@link Segment#last}
 */
record Run(int account, long first, long last, long latest) implements Writable {
  static Run read(In in) {
    return new Run(in.id(), in.count(), in.count(), in.count());
  }

  @Override
  public void write(Out out) {
    out.count(account).count(first).count(last).count(latest);
  }
}
