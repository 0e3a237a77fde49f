package org.keelrow.ledger.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.Seats;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * A replica's reply to {@link Call#TERM}.
 *
 * @param settled the latest seats that it knows to be committed; absent if it has yet to learn any
 * @param logged the seats of the latest change in its log, which may not be committed
 */
record Greeting(long term, int seat, @Nullable Seats settled, List<Seats> logged)
    implements Writable {
  static Greeting read(In in) {
    return new Greeting(in.i64(), in.id(), in.maybe(Seats::read), in.list(2, Seats::read));
  }

  @Override
  public void write(Out out) {
    out.i64(term).count(seat).maybe(settled).list(logged);
  }
}
