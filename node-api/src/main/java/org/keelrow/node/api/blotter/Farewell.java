package org.keelrow.node.api.blotter;

import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * A notice that a row owes to a counterparty that it has left. It is saved with the change of the
 * row, and stays there until it has arrived.
 *
 * @param trade the terms that the row had with that counterparty
 * @param since the height at which the row left
 * @param due the height from which it may be sent, or sent again
 */
record Farewell(Trade trade, long since, long due) implements Writable {
  static Farewell read(In in) {
    return new Farewell(Trade.read(in), in.count(), in.count());
  }

  @Override
  public void write(Out out) {
    out.put(trade).count(since).count(due);
  }
}
