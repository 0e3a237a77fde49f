package org.keelrow.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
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

  enum Kind {
    /** To a process that the config names. */
    CONFIGURED,
    /** The same, but it dials only when it has a frame to send. */
    OCCASIONAL,
    /** It stands, but a peer gave its address, so it must not crowd out those of the config. */
    LISTED,
    ON_DEMAND,
    /** It stands, but uses no earlier address, and its failures are for its owner to report. */
    PROBE;

    boolean isConfigured() {
      return this == CONFIGURED || this == OCCASIONAL;
    }
  }

  /** A way to make one try at a link's endpoint, on the link's thread. */
  interface Dialler {
    /**
     * @param onEnd told why, once the try has failed or its connection has closed
     * @return what closes the try, and its connection
     */
    Runnable dial(Link link, FrameHandler handler, Consumer<String> onEnd);
  }

  final Kind kind;

  private final Transport transport;
  private final EventLoop loop;
  private final Endpoint endpoint;
  private final FrameHandler handler;
  private final boolean standing;
  private volatile @Nullable Connection connection;
  private volatile @Nullable String failure;

  // Guarded by this.
  private final List<byte[]> waiting = new ArrayList<>();
  private long waitingBytes;
  private boolean dialing;
  private boolean closed;
  private Dialler dialler = this::dialDirectly;

  // Used on the loop only.
  private @Nullable Runnable hangUp;
  private long retryMillis;

  Link(Transport transport, EventLoop loop, Endpoint endpoint, FrameHandler handler, Kind kind) {
    this.transport = transport;
    this.loop = loop;
    this.endpoint = endpoint;
    this.handler = handler;
    this.kind = kind;
    this.standing = kind != Kind.ON_DEMAND && kind != Kind.OCCASIONAL;
  }

  synchronized Link through(Dialler other) {
    dialler = other;
    return this;
  }

  public Endpoint endpoint() {
    return endpoint;
  }

  /** The open connection, if there is one now. */
  public @Nullable Connection connection() {
    return connection;
  }

  /** Why the latest dial that has ended failed, if it did. */
  public @Nullable String failure() {
    return failure;
  }

  /**
   * Notes that the peer has dialled this process, so that this link may never have had to. If its
   * name fails later, the address that it came from is worth a try.
   */
  public void onDialledBy(Connection theirs) {
    transport.reachability.onConnected(endpoint);
    String key = Candidates.keyOf(endpoint);
    InetAddress from = theirs.remoteIp();
    AddressBook book = transport.resolver.book;
    if (from != null && endpoint.address().literal() == null && book.get(key) == null) {
      book.put(key, from, false);
    }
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
          if (hangUp != null) {
            hangUp.run();
          }
          transport.reachability.onClosed(this);
        });
  }

  synchronized void startDialing() {
    if (!dialing && !closed) {
      dialing = true;
      Transport.execute(loop, () -> loop.schedule(this::dial, retryMillis, MILLISECONDS));
    }
  }

  private synchronized void dial() {
    if (!closed && !loop.isShuttingDown()) {
      retryMillis = Math.clamp(retryMillis * 2, FIRST_RETRY_MILLIS, LAST_RETRY_MILLIS);
      Relay relay = new Relay();
      hangUp = dialler.dial(this, relay, relay::onEnd);
    }
  }

  private Runnable dialDirectly(Link link, FrameHandler relay, Consumer<String> onEnd) {
    Dial dial = new Dial(transport, loop, link, relay, onEnd);
    dial.start();
    return dial::close;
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
    private final long began = System.nanoTime();
    private boolean hasOpened;

    void onEnd(String why) {
      onChannelClosed();
      if (!hasOpened) {
        failure = why;
        if (handler.onDialFailed()) {
          transport.reachability.onFailed(Link.this, began, why);
        }
      }
    }

    @Override
    public void onOpen(Connection opened) {
      hasOpened = true;
      failure = null;
      transport.reachability.onConnected(endpoint);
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

    @Override
    public boolean talksTo(Connection greeted) {
      return handler.talksTo(greeted);
    }

    @Override
    public boolean isTrusted(Fingerprint peer) {
      return kind.isConfigured();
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
