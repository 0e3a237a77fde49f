package org.keelrow.ledger.raft;

import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * A newcomer's reply to {@link Call#PROGRESS}.
 *
 * @param applied the last entry of a state that it holds whole, or -1
 * @param trouble why it is getting nowhere, or empty
 */
record Progress(long applied, String trouble) implements Writable {
  private static final int LONGEST_CAUSE = 300;

  Progress {
    trouble = trouble.substring(0, Math.min(trouble.length(), LONGEST_CAUSE));
  }

  static Progress read(In in) {
    return new Progress(in.i64(), in.text(3 * LONGEST_CAUSE));
  }

  @Override
  public void write(Out out) {
    out.i64(applied).text(trouble);
  }
}
