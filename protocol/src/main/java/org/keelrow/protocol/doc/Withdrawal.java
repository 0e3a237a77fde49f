package org.keelrow.protocol.doc;

import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;

/**
 * Takes money out of an open channel.
 *
 * @param total all that the side will then have withdrawn, so that a repeat changes nothing
 * @param floor the lowest channel version that the ledger takes afterwards
 * @param expiry the last height at which the ledger takes this
 */
public record Withdrawal(int channel, Side side, long total, long floor, long expiry)
    implements Cosigned.Document {

  public static Withdrawal read(In in) {
    return new Withdrawal(in.id(), Side.read(in), in.cents(), in.count(), in.count());
  }

  @Override
  public Hash digest(Hash network) {
    return Domain.WITHDRAWAL.digest(network, this);
  }

  @Override
  public void write(Out out) {
    out.count(channel).choice(side).count(total).count(floor).count(expiry);
  }
}
