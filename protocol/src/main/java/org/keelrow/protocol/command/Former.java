package org.keelrow.protocol.command;

import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Side;

/**
 * What a contract on published prices was until an event. So an earlier day's positions are today's
 * records with the events since then undone, however long ago the contracts opened.
 */
public sealed interface Former extends Writable {
  /** The rules' state before a step. */
  record State(Blob state) implements Former {
    @Override
    public void write(Out out) {
      out.flag(false).put(state);
    }
  }

  /**
   * A contract that has ended, whose record will be deleted.
   *
   * @param side this party's end
   * @param gain what this end has gained by the whole contract
   * @param closedAt the height at which it was settled or, if it never was, paid
   */
  record Contract(String rules, Blob params, Side side, Blob state, long gain, long closedAt)
      implements Former {
    @Override
    public void write(Out out) {
      out.flag(true).text(rules).put(params).choice(side).put(state).signed(gain).count(closedAt);
    }
  }

  /** The operation by which a portfolio's trade changed it. */
  record Operation(Blob operation) implements Former {
    private static final int TAG = 2;

    @Override
    public void write(Out out) {
      out.u8(TAG).put(operation);
    }
  }

  static Former read(In in) {
    if (in.skips(Operation.TAG)) {
      return new Operation(Blob.read(in, Step.MAX_OPERATION));
    }
    return in.flag()
        ? new Contract(
            in.text(32),
            Blob.read(in, ContractTerms.MAX_PARAMS),
            Side.read(in),
            Blob.read(in, ContractVersion.MAX_STATE),
            in.signed(),
            in.count())
        : new State(Blob.read(in, ContractVersion.MAX_STATE));
  }
}
