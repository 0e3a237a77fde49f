package org.keelrow.keeper.client;

import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.seal.StateDigest;
import org.keelrow.keeper.wire.Packet;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;

/**
 * What a {@link Cache} stores of its place in the log. Before sealing that was only the position.
 *
 * @param origin tells this log from one that another disk began on empty keepers
 * @param digest of the cache's records, were they sealed
 */
record Watermark(Position position, long origin, StateDigest digest) {
  private static final int UNSEALED = 1;
  private static final int FORMAT = 2;

  static Watermark unsealed(Position position) {
    return new Watermark(position, 0, new StateDigest());
  }

  static Watermark decode(byte[] stored) {
    return In.decode(stored, Watermark::read);
  }

  private static Watermark read(In in) {
    return switch (in.u8()) {
      case UNSEALED -> unsealed(Packet.readPosition(in));
      case FORMAT -> new Watermark(Packet.readPosition(in), in.count(), StateDigest.read(in));
      default -> throw new Malformed("a later release wrote this node's records");
    };
  }

  byte[] encode() {
    Out out = Packet.put(new Out().u8(position.isSealed() ? FORMAT : UNSEALED), position);
    if (position.isSealed()) {
      digest.write(out.count(origin));
    }
    return out.toBytes();
  }
}
