package org.keelrow.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An outgoing connection that dials again after it breaks. Any thread may call any method, and none
 * blocks. A protocol that needs a gapless stream starts afresh in {@link FrameHandler#onOpen} and
 * sends on that {@link Connection}, not on the link.
 */
public final class Link implements AutoCloseable {
  private static final int MAX_WAITING_BYTES = 4 << 20;
  private static final long FIRST_RETRY_MILLIS = 20;
  private static final long LAST_RETRY_MILLIS = 400;

  private final Transport transport;
  private final EventLoop loop;
  private final Endpoint endpoint;
  private final FrameHandler handler;
  private final boolean standing;
  private volatile @Nullable Connection connection;

  // Guarded by this.
  private final List<byte[]> waiting = new ArrayList<>();
  private long waitingBytes;
  private boolean dialing;
  private boolean closed;

  // Used on the loop only.
  private @Nullable Channel channel;
  private long retryMillis;

  Link(
      Transport transport,
      EventLoop loop,
      Endpoint endpoint,
      FrameHandler handler,
      boolean standing) {
    this.transport = transport;
    this.loop = loop;
    this.endpoint = endpoint;
    this.handler = handler;
    this.standing = standing;
  }

  public Endpoint endpoint() {
    return endpoint;
  }

  /** The open connection, if there is one now. */
  public @Nullable Connection connection() {
    return connection;
  }

  /**
   * Sends a frame if it can. With no connection the frame waits for the next attempt to dial, and
   * is dropped if that fails.
   *
   * @return false if it was dropped at once, because the queue is full or the link is closed
   */
  public boolean send(byte[] frame) {
    Connection open = connection;
    return open != null ? open.send(frame) : sendWhenOpen(frame);
  }

  private synchronized boolean sendWhenOpen(byte[] frame) {
    Connection open = connection;
    if (open != null) {
      return open.send(frame);
    }
    Connection.checkLength(frame);
    startDialing(); // Even if this frame finds no room, the next may find a connection.
    long room = standing ? MAX_WAITING_BYTES : transport.dialRoom.get();
    if (closed || waitingBytes >= Math.min(room, MAX_WAITING_BYTES)) {
      return false;
    }
    waiting.add(frame);
    waitingBytes += Integer.BYTES + frame.length;
    transport.dialRoom.addAndGet(-Integer.BYTES - frame.length);
    return true;
  }

  @Override
  public synchronized void close() {
    closed = true;
    dropWaiting();
    Transport.execute(
        loop,
        () -> {
          if (channel != null) {
            channel.close();
          }
        });
  }

  synchronized void startDialing() {
    if (!dialing && !closed) {
      dialing = true;
      Transport.execute(loop, () -> loop.schedule(this::lookUp, retryMillis, MILLISECONDS));
    }
  }

  /** Anyone can publish a host name that is slow to look up, so no I/O thread waits for one. */
  private void lookUp() {
    Thread.startVirtualThread(
        () -> {
          InetSocketAddress address = endpoint.address().resolve();
          Transport.execute(loop, () -> dial(address));
        });
  }

  private synchronized void dial(InetSocketAddress address) {
    if (!closed && !loop.isShuttingDown()) {
      retryMillis = Math.clamp(retryMillis * 2, FIRST_RETRY_MILLIS, LAST_RETRY_MILLIS);
      Channel dialled = transport.dial(loop, address, endpoint.fingerprint(), new Relay());
      // With no file descriptor to spare, Netty gives a stand-in that never opens and never closes.
      if (dialled.isOpen()) {
        channel = dialled;
        dialled.closeFuture().addListener(_ -> onChannelClosed());
      } else {
        onChannelClosed();
      }
    }
  }

  private synchronized void onChannelClosed() {
    connection = null;
    dialing = false;
    dropWaiting();
    if (standing) {
      startDialing();
    }
  }

  private synchronized void onConnected(Connection opened) {
    retryMillis = FIRST_RETRY_MILLIS;
    waiting.forEach(opened::send);
    dropWaiting();
    connection = opened.isOpen() ? opened : null;
  }

  private void dropWaiting() {
    waiting.clear();
    transport.dialRoom.addAndGet(waitingBytes);
    waitingBytes = 0;
  }

  private final class Relay implements FrameHandler {
    @Override
    public void onOpen(Connection opened) {
      // Frames that caused the dial follow the handler's own. A standing link's handler may use it.
      if (standing) {
        onConnected(opened);
        handler.onOpen(opened);
      } else {
        handler.onOpen(opened);
        onConnected(opened);
      }
    }

    @Override
    public void onFrame(Connection from, byte[] frame) {
      handler.onFrame(from, frame);
    }

    @Override
    public void onReadComplete(Connection from) {
      handler.onReadComplete(from);
    }

    @Override
    public void onWritable(Connection writable) {
      handler.onWritable(writable);
    }

    @Override
    public void onClose(Connection lost) {
      handler.onClose(lost);
    }

    /** A standing link goes to a process that the config names. */
    @Override
    public boolean isTrusted(Fingerprint peer) {
      return standing;
    }

    @Override
    public boolean mayRest(Fingerprint peer) {
      return handler.mayRest(peer);
    }

    @Override
    public boolean closesWhenUnused() {
      return !standing;
    }

    @Override
    public int maxFrameBytes(Fingerprint peer) {
      return handler.maxFrameBytes(peer);
    }
  }
}
