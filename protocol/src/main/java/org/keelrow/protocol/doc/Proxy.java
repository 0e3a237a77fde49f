package org.keelrow.protocol.doc;

import org.jspecify.annotations.Nullable;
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
 * @param repaid in a stub, which holds only the reserve, the party that has had both stakes
 */
public record Proxy(Hash lease, long funded, long paid, @Nullable Side repaid) implements Writable {
  public Proxy {
    Malformed.unless(paid <= funded, "a proxy has paid more interest than it was given");
  }

  public Proxy(Hash lease, long funded, long paid) {
    this(lease, funded, paid, null);
  }

  public static Proxy read(In in) {
    return readWithoutLease(in, Hash.read(in));
  }

  public static Proxy readWithoutLease(In in, Hash lease) {
    long funded = in.cents();
    long paid = in.cents();
    return funded == 0 && paid == 1
        ? new Proxy(lease, in.cents(), in.cents(), in.choice(Side.values()))
        : new Proxy(lease, funded, paid);
  }

  public boolean isStub() {
    return repaid != null;
  }

  /** The stub that is left once that party has had both stakes. */
  public Proxy repaying(Side party) {
    return new Proxy(lease, funded, paid, party);
  }

  public long reserve() {
    return funded - paid;
  }

  public Amounts locks(LeaseTerms terms) {
    return (isStub() ? Amounts.NONE : terms.stakes()).plus(new Amounts(reserve(), 0));
  }

  /** The part of {@link #pays} that comes from the stakes. */
  public Amounts principal(LeaseTerms terms, int hop, Verdict verdict) {
    return isStub() ? Amounts.NONE : verdict.principalOn(terms, hop);
  }

  /** What this proxy pays, on the given hop, under the lease's verdict. */
  public Amounts pays(LeaseTerms terms, int hop, Verdict verdict) {
    long interest = Math.clamp(verdict.interestOn(hop) - paid, 0, reserve());
    return principal(terms, hop, verdict).plus(new Amounts(reserve() - interest, interest));
  }

  public Hash leaf() {
    return Domain.PROXY.address(this);
  }

  @Override
  public void write(Out out) {
    writeWithoutLease(out.put(lease));
  }

  /** A stub is marked by amounts that no proxy can have. */
  public void writeWithoutLease(Out out) {
    if (repaid == null) {
      out.count(funded).count(paid);
    } else {
      out.count(0).count(1).count(funded).count(paid).choice(repaid);
    }
  }
}
