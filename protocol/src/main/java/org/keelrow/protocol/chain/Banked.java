package org.keelrow.protocol.chain;

import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * The cents that have come from issuers and gone to them.
 *
 * @param redeeming held for redemptions that are open
 */
public record Banked(long issued, long redeeming, long redeemed) implements Writable {
  public static final Banked NONE = new Banked(0, 0, 0);

  public static Banked read(In in) {
    return new Banked(in.count(), in.count(), in.count());
  }

  public Banked plus(Banked more) {
    return new Banked(issued + more.issued, redeeming + more.redeeming, redeemed + more.redeemed);
  }

  /** What these have added to the money that can be used. */
  public long net() {
    return issued - redeeming - redeemed;
  }

  @Override
  public void write(Out out) {
    out.count(issued).count(redeeming).count(redeemed);
  }
}
