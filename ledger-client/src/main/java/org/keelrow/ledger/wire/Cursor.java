package org.keelrow.ledger.wire;

import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/** Where a record of some block is in the ledger's archive. It is the same at every replica. */
public record Cursor(long height, long offset) implements Writable {
  public static Cursor read(In in) {
    return new Cursor(in.count(), in.count());
  }

  @Override
  public void write(Out out) {
    out.count(height).count(offset);
  }
}
