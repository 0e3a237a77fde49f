package org.keelrow.ledger.client;

import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * A replica's own account of its rules.
 *
 * @param supported the latest that its program can follow
 */
public record Editions(Edition inForce, Edition supported) implements Writable {
  public static Editions read(In in) {
    return new Editions(Edition.read(in), Edition.read(in));
  }

  @Override
  public void write(Out out) {
    out.put(inForce).put(supported);
  }
}
