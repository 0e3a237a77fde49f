package org.keelrow.ledger.client;

import org.keelrow.protocol.chain.Banked;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.ledger.Totals;

/** Where all the money was at the end of a block. */
public record Holdings(long height, Totals totals) implements Writable {
  public static Holdings read(In in) {
    return new Holdings(
        in.count(),
        new Totals(in.i64(), in.i64(), in.i64(), in.i64(), in.i64(), in.i64(), Banked.read(in)));
  }

  @Override
  public void write(Out out) {
    out.count(height).i64(totals.free()).i64(totals.bonded()).i64(totals.inChannels());
    out.i64(totals.inPots()).i64(totals.feesPaid()).i64(totals.bondsLost()).put(totals.banked());
  }
}
