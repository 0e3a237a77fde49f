package org.keelrow.protocol.doc;

import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;

/** Both ends' order to pay a handed-off lease's pot, good up to the height {@code expiry}. */
public record Release(Hash lease, long leftShare, long expiry) implements Cosigned.Document {
  public static Release read(In in) {
    return new Release(Hash.read(in), in.cents(), in.count());
  }

  @Override
  public Hash digest(Hash network) {
    return Domain.RELEASE.digest(network, this);
  }

  @Override
  public void write(Out out) {
    out.put(lease).count(leftShare).count(expiry);
  }
}
