package org.keelrow.rules;

import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.rules.Refusal;

/** The one operation on a running balance: the end that proposes it pays the other. */
public record BalancePayment(long cents) implements Writable {
  public BalancePayment {
    Refusal.INVALID.unless(cents > 0, "a payment is at least one cent");
  }

  public static BalancePayment of(Blob operation) {
    return new BalancePayment(In.decode(operation.bytes(), In::cents));
  }

  public Blob toBlob() {
    return new Blob(encode());
  }

  @Override
  public void write(Out out) {
    out.count(cents);
  }
}
