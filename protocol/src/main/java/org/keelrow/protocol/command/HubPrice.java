package org.keelrow.protocol.command;

import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * What a contract's first end pays its hubs: their yearly rates added up, in parts per million.
 *
 * @param acceptedPpm the price at which it opened, or the one that its owner last named
 * @param askedPpm the lowest price at which a lease can go on, while that needs consent; else 0
 */
public record HubPrice(long acceptedPpm, long askedPpm) implements Writable {
  public static HubPrice read(In in) {
    return new HubPrice(in.count(), in.count());
  }

  @Override
  public void write(Out out) {
    out.count(acceptedPpm).count(askedPpm);
  }
}
