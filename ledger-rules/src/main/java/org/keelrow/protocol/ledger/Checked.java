package org.keelrow.protocol.ledger;

import java.util.List;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * A submission whose signatures {@link Ledger#check} has passed. Replicas take it on trust, so it
 * must be read only from their own log, never from a client.
 */
public sealed interface Checked extends Writable {
  int FORMAT = 1;

  static Checked read(In in) {
    return in.format(FORMAT).flag()
        ? new Defence(Answer.read(in), in.id())
        : new Items(in.id(), in.count(), in.list(Params.MAX_TX_BYTES, Item::read));
  }

  /** What is left of a transaction. */
  record Items(int sender, long expiry, List<Item> items) implements Checked {
    @Override
    public void write(Out out) {
      out.u8(FORMAT).flag(false).count(sender).count(expiry).list(items);
    }
  }

  /**
   * An answer, with one removal signature at most.
   *
   * @param remover the account that signed that removal, if there is one
   */
  record Defence(Answer answer, int remover) implements Checked {
    @Override
    public void write(Out out) {
      out.u8(FORMAT).flag(true).put(answer).count(remover);
    }
  }
}
