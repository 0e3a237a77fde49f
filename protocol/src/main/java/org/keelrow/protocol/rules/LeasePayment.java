package org.keelrow.protocol.rules;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseTerms;

/**
 * What a lease pays that its contract has moved off, in place of a refund.
 *
 * @param gain the first end's, over its stake in that lease
 */
public record LeasePayment(Hash lease, long gain) {
  public LeasePayment {
    Malformed.unless(gain != 0 && Math.abs(gain) <= LeaseTerms.MAX_TOTAL, "payment out of range");
  }

  /** Reads what {@link #write(LeasePayment, Out)} wrote. */
  public static @Nullable LeasePayment read(In in) {
    long gain = in.signedCents();
    return gain == 0 ? null : new LeasePayment(Hash.read(in), gain);
  }

  /** No payment takes one byte. */
  public static void write(@Nullable LeasePayment payment, Out out) {
    if (payment == null) {
      out.signed(0);
    } else {
      out.signed(payment.gain).put(payment.lease);
    }
  }

  /** The first end's gain from a lease that does not back the state with this payment. */
  public static long gainFrom(Hash lease, @Nullable LeasePayment payment) {
    return payment != null && payment.lease.equals(lease) ? payment.gain : 0;
  }
}
