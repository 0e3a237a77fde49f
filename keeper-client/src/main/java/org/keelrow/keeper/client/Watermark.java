package org.keelrow.keeper.client;

import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.wire.Packet;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;

/** A log position as a {@link Cache} stores it. */
final class Watermark {
  private static final int FORMAT = 1;

  private Watermark() {}

  static byte[] of(Position position) {
    return Packet.put(new Out().u8(FORMAT), position).toBytes();
  }

  static Position read(byte[] watermark) {
    return In.decode(watermark, in -> Packet.readPosition(in.format(FORMAT)));
  }
}
