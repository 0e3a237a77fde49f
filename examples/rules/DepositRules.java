package example;

import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.Refusal;

/**
 * A deposit against demurrage. The first end puts it up. Each charge that both ends agree on goes
 * to the second end, and the rest comes back at maturity.
 *
 * <p>The parameters are the deposit and the height of maturity. The state is the sum of the charges,
 * and an operation is one charge. All amounts are cents.
 */
public final class DepositRules implements ContractRules {
  private static final long LARGEST_DEPOSIT = 1_000_000_000_000L;

  private record Terms(long deposit, long maturity) {
    static Terms of(Blob params) {
      return In.decode(params.bytes(), in -> new Terms(in.upTo(LARGEST_DEPOSIT), in.count()));
    }
  }

  @Override
  public String name() {
    return "deposit.1";
  }

  @Override
  public Blob start(Blob params) {
    Refusal.INVALID.unless(Terms.of(params).deposit > 0, "the deposit is nothing");
    return encode(0);
  }

  @Override
  public Blob apply(Blob params, Blob state, Side by, Blob operation) {
    long charged = cents(state) + cents(operation);
    Refusal.INSUFFICIENT_FUNDS.unless(
        charged <= Terms.of(params).deposit, "the charges are more than the deposit");
    return encode(charged);
  }

  @Override
  public Amounts stakes(Blob params, Blob state) {
    return new Amounts(Terms.of(params).deposit, 0);
  }

  @Override
  public long value(Blob params, Blob state) {
    return -cents(state);
  }

  @Override
  public long maturity(Blob params) {
    return Terms.of(params).maturity;
  }

  @Override
  public long outcome(Blob params, Blob state, Fixings fixings) {
    return value(params, state);
  }

  @Override
  public Manner manner(Blob operation) {
    return Manner.NEGOTIATED;
  }

  @Override
  public boolean isAcceptable(
      Blob params, Blob state, Blob operation, Fixings fixings, long bandPpm) {
    return false;
  }

  private static long cents(Blob encoded) {
    return In.decode(encoded.bytes(), In::cents);
  }

  private static Blob encode(long cents) {
    return new Blob(new Out().count(cents).toBytes());
  }
}
