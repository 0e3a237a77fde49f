package org.keelrow.rules;

import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.doc.Amounts;

/**
 * The state of a running balance.
 *
 * @param gain what the first end has been paid, less what it has paid
 */
public record BalanceState(long gain) implements Writable {
  public static BalanceState of(Blob state) {
    return new BalanceState(In.decode(state.bytes(), In::signedCents));
  }

  public Blob toBlob() {
    return new Blob(encode());
  }

  /** What each end has, and so the most that it can pay. */
  public Amounts balances(BalanceTerms terms) {
    return terms.stakes().plus(new Amounts(gain, -gain));
  }

  @Override
  public void write(Out out) {
    out.signed(gain);
  }
}
