package org.keelrow.protocol.doc;

import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;

/**
 * A lease's collateral in one channel. The stakes and the direction come from the lease's terms.
 * Amounts here are by path direction: first is the hop's left party and second its right.
 *
 * @param funded all the interest that the left party has put up so far
 * @param paid how much of that has already moved to the right party's free balance
 */
public record Proxy(Hash lease, long funded, long paid) implements Writable {
  public Proxy {
    Malformed.unless(paid <= funded, "a proxy has paid more interest than it was given");
  }

  public static Proxy read(In in) {
    return new Proxy(Hash.read(in), in.cents(), in.cents());
  }

  public long reserve() {
    return funded - paid;
  }

  public Amounts locks(LeaseTerms terms) {
    return terms.stakes().plus(new Amounts(reserve(), 0));
  }

  /** What this proxy pays, on the given hop, under the lease's verdict. */
  public Amounts pays(LeaseTerms terms, int hop, Verdict verdict) {
    long interest = Math.clamp(verdict.interestOn(hop) - paid, 0, reserve());
    return verdict.principalOn(terms, hop).plus(new Amounts(reserve() - interest, interest));
  }

  public Hash leaf() {
    return Domain.PROXY.address(this);
  }

  @Override
  public void write(Out out) {
    out.put(lease).count(funded).count(paid);
  }
}
