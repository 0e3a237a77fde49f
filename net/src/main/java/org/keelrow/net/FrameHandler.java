package org.keelrow.net;

/**
 * Receives what happens on connections. Calls for one connection come in order on one I/O thread,
 * so they must not block. An exception closes that connection and nothing else.
 */
@FunctionalInterface
public interface FrameHandler {
  /** A frame arrived. The handler owns the array. */
  void onFrame(Connection connection, byte[] frame);

  /** Both ends have accepted each other. Comes before the first frame. */
  default void onOpen(Connection connection) {}

  /** No more frames are waiting for now: the moment to act on a batch. */
  default void onReadComplete(Connection connection) {}

  /** The connection had stopped being {@link Connection#isWritable writable}, and is again. */
  default void onWritable(Connection connection) {}

  /** Comes once after each {@link #onOpen}. Frames not yet received by the peer are lost. */
  default void onClose(Connection connection) {}

  /**
   * Whether to talk to a peer that has greeted. It is asked again when the edition in force
   * changes. Only the ledger and its clients need other rules, to keep an old keeper at its watch.
   */
  default boolean talksTo(Connection connection) {
    return Greeting.own().sharesAnEditionWith(connection.greeting());
  }

  /** A link's dial has failed. Returns whether to report that, should it last. */
  default boolean onDialFailed() {
    return true;
  }

  /** Whether a peer's connections stay open when others are closed to make room. */
  default boolean isTrusted(Fingerprint peer) {
    return false;
  }

  /**
   * Whether a connection may be silent while it is quiet. A peer that has gone is then noticed
   * within seconds only if frames are sent to it. This is for a process with many peers, whose
   * requests are repeated.
   */
  default boolean mayRest(Fingerprint peer) {
    return false;
  }

  /** Whether a connection that may rest is closed after five minutes with no frame. */
  default boolean closesWhenUnused() {
    return false;
  }

  /** A listener closes further connections before their handshakes, which cost it most. */
  default int handshakesPerSecond() {
    return Integer.MAX_VALUE;
  }

  /** The longest frame to accept. A longer one closes the connection before it is read. */
  default int maxFrameBytes(Fingerprint peer) {
    return Connection.MAX_FRAME_BYTES;
  }
}
