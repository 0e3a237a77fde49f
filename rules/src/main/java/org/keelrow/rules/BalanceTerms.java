package org.keelrow.rules;

import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.rules.Refusal;

/**
 * The parameters of a running balance.
 *
 * @param maturity the height at which the balance is paid out as it stands
 */
public record BalanceTerms(Amounts stakes, long maturity) implements Writable {
  public BalanceTerms {
    Limits.checkStakes(stakes.first(), stakes.second());
    Refusal.INVALID.unless(maturity > 0 && maturity <= 1L << 62, "the maturity is not a height");
  }

  public static BalanceTerms of(Blob params) {
    return In.decode(params.bytes(), in -> new BalanceTerms(Amounts.read(in), in.count()));
  }

  public Blob toBlob() {
    return new Blob(encode());
  }

  @Override
  public void write(Out out) {
    out.put(stakes).count(maturity);
  }
}
