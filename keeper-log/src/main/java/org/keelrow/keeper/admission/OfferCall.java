package org.keelrow.keeper.admission;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;

/** A frame that even a stranger may send a keeper. The reply is a {@link KeeperOffer}. */
public record OfferCall(@Nullable Application application) {
  public static final int MAX_BYTES = 8 << 10;

  /** No other frame to a keeper starts with this. */
  private static final int MARK = 'O';

  public static boolean isOne(byte[] frame) {
    return frame.length > 0 && frame[0] == MARK;
  }

  public static OfferCall decode(byte[] frame) {
    return In.decode(frame, in -> new OfferCall(in.format(MARK).maybe(Application::parse)));
  }

  byte[] encode() {
    return new Out().u8(MARK).maybe(application).toBytes();
  }
}
