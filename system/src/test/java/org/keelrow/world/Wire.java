package org.keelrow.world;

import java.net.InetSocketAddress;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/** One end of a TCP connection. */
final class Wire {
  private static final int WINDOW_BYTES = 256 << 10;

  /** On a thin line a connection has this much under way, so that connections take turns. */
  private static final int THIN_BYTES = 4 << 10;

  private static final long LATENCY_NANOS = 50_000;
  private static final long KEEP_ALIVE_NANOS = Duration.ofSeconds(40).toNanos();

  final InetSocketAddress local;
  final InetSocketAddress remote;

  /** Told whenever it may have become readable or writable. */
  Runnable onChange = () -> {};

  private final Host host;
  private final Queue<ByteBuffer> arrived = new ArrayDeque<>();
  private Wire peer = this;
  private int unread;
  private int underWay;
  private long lastArrival;
  private boolean ended;
  private boolean reset;
  private boolean closed;

  Wire(Program owner, InetSocketAddress local, InetSocketAddress remote) {
    this.host = owner.host;
    this.local = local;
    this.remote = remote;
    owner.hold(powerLost -> close(powerLost ? KEEP_ALIVE_NANOS : 0));
  }

  void join(Wire other) {
    peer = other;
    other.peer = this;
  }

  boolean isReadable() {
    return unread > 0 || ended || reset;
  }

  boolean isWritable() {
    return room() > 0 || reset;
  }

  int read(ByteBuffer into) throws SocketException {
    if (unread == 0) {
      requireWhole();
      return ended ? -1 : 0;
    }
    int count = Math.min(unread, into.remaining());
    for (int left = count; left > 0; ) {
      ByteBuffer first = arrived.element();
      int part = Math.min(left, first.remaining());
      into.put(first.array(), first.position(), part);
      left -= part;
      if (!first.position(first.position() + part).hasRemaining()) {
        arrived.remove();
      }
    }
    unread -= count;
    peer.onChange.run();
    return count;
  }

  int write(ByteBuffer from) throws SocketException {
    requireWhole();
    byte[] bytes = new byte[Math.clamp(room(), 0, from.remaining())];
    if (bytes.length > 0) {
      from.get(bytes);
      World.noteSent(host.name, bytes);
      peer.underWay += bytes.length;
      peer.arrive(bytes.length, () -> peer.take(bytes));
    }
    return bytes.length;
  }

  /** The other end hears of it after a delay, or as soon as it sends something. */
  void close(long delayNanos) {
    if (!closed) {
      closed = true;
      arrived.clear();
      unread = 0;
      onChange = () -> {};
      World.after(delayNanos, this::endOutput);
    }
  }

  void endOutput() {
    peer.arrive(0, () -> peer.ended = true);
  }

  private int room() {
    int window = WINDOW_BYTES - peer.unread - peer.underWay;
    return peer.host.byteNanos == 0 ? window : Math.min(window, THIN_BYTES - peer.underWay);
  }

  private void take(byte[] bytes) {
    underWay -= bytes.length;
    if (closed) {
      peer.arrive(0, () -> peer.reset = true);
    } else {
      unread += bytes.length;
      arrived.add(ByteBuffer.wrap(bytes));
      peer.onChange.run();
    }
  }

  private void arrive(int bytes, Runnable effect) {
    host.lineFreeAt = Math.max(host.lineFreeAt, World.now()) + bytes * host.byteNanos;
    lastArrival =
        Math.max(
            lastArrival, host.lineFreeAt + World.RANDOM.nextLong(LATENCY_NANOS, 3 * LATENCY_NANOS));
    World.after(
        lastArrival - World.now(),
        () -> {
          effect.run();
          onChange.run();
        });
  }

  private void requireWhole() throws SocketException {
    if (reset || closed) {
      throw new SocketException("Connection reset");
    }
  }
}
