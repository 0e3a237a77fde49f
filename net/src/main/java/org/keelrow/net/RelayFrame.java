package org.keelrow.net;

import java.nio.ByteBuffer;

/**
 * What a relay and its clients say to each other: a mark, a kind, a number and a body. The number
 * names a tunnel on that connection, except in {@link #ATTACH}.
 */
enum RelayFrame {
  /** The client takes its calls on this connection. The number is its epoch. */
  ATTACH,
  /** Opens a tunnel. To a relay, the body is the callee's fingerprint. From one, it is empty. */
  CALL,
  /** The body is more of the tunnel's TLS stream. */
  DATA,
  /** The reader has taken in another {@link #CREDIT_BYTES}, so the writer may send as many. */
  CREDIT,
  CLOSE;

  /** The most that one direction of a tunnel has in flight, by {@link #cost}. */
  static final int WINDOW_BYTES = 512 << 10;

  static final int CREDIT_BYTES = WINDOW_BYTES / 4;
  static final int HEADER_BYTES = 2 + Long.BYTES;

  /** What a frame takes in a queue beyond its body, so that tiny ones fill the window too. */
  static final int OVERHEAD_BYTES = 64;

  /** The first byte, where mail has its format. */
  private static final byte MARK = '~';

  private static final RelayFrame[] KINDS = values();

  /** A frame of this kind, whose body the caller fills. */
  @SuppressWarnings("EnumOrdinal") // The order is the wire's.
  byte[] of(long number, int bodyBytes) {
    return ByteBuffer.allocate(HEADER_BYTES + bodyBytes)
        .put(MARK)
        .put((byte) ordinal())
        .putLong(number)
        .array();
  }

  static byte[] call(long number, Fingerprint callee) {
    return ByteBuffer.wrap(CALL.of(number, Fingerprint.BYTES))
        .put(HEADER_BYTES, callee.bytes())
        .array();
  }

  static boolean is(byte[] frame) {
    return frame.length >= HEADER_BYTES
        && frame[0] == MARK
        && Byte.toUnsignedInt(frame[1]) < KINDS.length;
  }

  static RelayFrame kind(byte[] frame) {
    return KINDS[frame[1]];
  }

  static long number(byte[] frame) {
    return ByteBuffer.wrap(frame).getLong(2);
  }

  /** Changes the frame in place. */
  static byte[] renumbered(byte[] frame, long number) {
    return ByteBuffer.wrap(frame).putLong(2, number).array();
  }

  static int cost(byte[] frame) {
    return frame.length - HEADER_BYTES + OVERHEAD_BYTES;
  }
}
