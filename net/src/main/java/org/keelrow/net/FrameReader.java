package org.keelrow.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one connection above TLS. Each end checks the other's fingerprint and only then sends its
 * {@link Greeting}, the dialler first. After that come frames, each behind a 4-byte length; a
 * length of -1 is a keep-alive, for which {@link Liveness} has the rules.
 */
final class FrameReader extends ByteToMessageDecoder {
  private static final Logger LOG = LoggerFactory.getLogger(FrameReader.class);
  private static final Warnings WARNINGS = new Warnings(LOG);
  private static final int KEEP_ALIVE = -1;
  private static final AttributeKey<Throwable> FAILURE = AttributeKey.valueOf("keelrow.failure");

  private final Predicate<Fingerprint> admits;
  private final FrameHandler handler;
  private final long tickMillis;
  private final PeerBudget.Share share;
  private final Liveness liveness = new Liveness();
  private int bufferBytes;
  private @Nullable Fingerprint peer;
  private @Nullable Connection connection;
  private @Nullable Future<?> ticker;
  private boolean failed;
  private boolean dialled;

  /** The edition in force when the handler last agreed to talk. */
  private int agreedUnder;

  FrameReader(
      Predicate<Fingerprint> admits,
      FrameHandler handler,
      long tickMillis,
      PeerBudget.Share share) {
    this.share = share;
    this.admits = admits;
    this.handler = handler;
    this.tickMillis = tickMillis;
  }

  /** The first error on a channel, if it has had one. */
  static @Nullable Throwable failureOf(Channel channel) {
    return channel.attr(FAILURE).get();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    tickLater(context);
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    if (ticker != null) {
      ticker.cancel(false);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event)
      throws SSLPeerUnverifiedException {
    if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
      var tls = context.pipeline().get(SslHandler.class).engine();
      Fingerprint shown = Fingerprint.of(tls.getSession().getPeerCertificates()[0]);
      if (admits.test(shown)) {
        peer = shown;
        if (handler.isTrusted(shown)) {
          share.release();
        }
        dialled = tls.getUseClientMode();
        if (dialled) {
          greet(context, Greeting.own());
        }
      } else {
        exceptionCaught(context, new ProtocolException("unexpected identity " + shown));
      }
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws ProtocolException {
    liveness.onBytes();
    if (failed || (connection != null && connection.isClosing())) {
      in.skipBytes(in.readableBytes());
    } else if (in.readableBytes() >= Integer.BYTES && peer != null) {
      if (connection == null) {
        readGreeting(context, in, peer);
      } else {
        readFrame(context, in, connection);
      }
    }
  }

  private void readGreeting(ChannelHandlerContext context, ByteBuf in, Fingerprint peer)
      throws ProtocolException {
    ByteBuffer bytes = in.nioBuffer().slice();
    Greeting theirs = Greeting.take(bytes);
    if (theirs == null) {
      return;
    }
    in.skipBytes(bytes.position());
    var greeted = new Connection(context.channel(), peer, theirs, handler, share, liveness);
    agreedUnder = EditionInForce.number();
    boolean talks = handler.talksTo(greeted);
    if (!dialled) {
      greet(context, talks && theirs.equals(Greeting.OF_080) ? theirs : Greeting.own());
    }
    if (!talks) {
      throw new ProtocolException(Greeting.own().refusalOf(theirs));
    }
    if (handler.mayRest(peer)) {
      liveness.rest(handler.closesWhenUnused());
    }
    connection = greeted;
    handler.onOpen(greeted);
  }

  private static void greet(ChannelHandlerContext context, Greeting own) {
    context.writeAndFlush(Unpooled.wrappedBuffer(own.bytes()));
  }

  /** So a keeper that could not defend a new kind of record is not heard to confirm it. */
  private void requireEdition(Connection connection) throws ProtocolException {
    if (agreedUnder != EditionInForce.number()) {
      agreedUnder = EditionInForce.number();
      if (!handler.talksTo(connection)) {
        throw new ProtocolException(Greeting.own().refusalOf(connection.greeting()));
      }
    }
  }

  private void readFrame(ChannelHandlerContext context, ByteBuf in, Connection connection)
      throws ProtocolException {
    requireEdition(connection);
    int length = in.getInt(in.readerIndex());
    if (length == KEEP_ALIVE) {
      in.skipBytes(Integer.BYTES);
      if (liveness.onKeepAliveRead()
          && connection.queuedBytes() == 0
          && context.channel().isWritable()) {
        keepAlive(context);
      }
    } else if (length < 0 || length > handler.maxFrameBytes(connection.peer())) {
      throw new ProtocolException("a frame of " + length + " bytes is over the limit");
    } else if (in.readableBytes() - Integer.BYTES >= length) {
      byte[] frame = new byte[length];
      in.skipBytes(Integer.BYTES).readBytes(frame);
      liveness.onFrameRead();
      handler.onFrame(connection, frame);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    // The superclass would ask for more bytes even while reading is paused.
    discardSomeReadBytes();
    int held = internalBuffer().capacity();
    share.add(held - bufferBytes);
    bufferBytes = held;
    if (connection != null && !failed) {
      connection.onRead(actualReadableBytes() > 0);
      handler.onReadComplete(connection);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    try {
      super.channelInactive(context);
    } finally {
      Connection closed = connection;
      failed = true;
      if (closed != null) {
        handler.onClose(closed);
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable thrown) {
    Throwable cause =
        thrown instanceof DecoderException && thrown.getCause() != null
            ? thrown.getCause()
            : thrown;
    context.channel().attr(FAILURE).setIfAbsent(cause);
    Object remote = context.channel().remoteAddress();
    if (cause instanceof ProtocolException) {
      WARNINGS.warn("Closing the connection with {}: {}", remote, cause.getMessage());
    } else if (cause instanceof IOException) {
      LOG.debug("Lost the connection with {}: {}", remote, cause.toString());
    } else {
      WARNINGS.warn("Closing the connection with {} after an error", remote, cause);
    }
    failed = true;
    context.pipeline().firstContext().close(); // Below TLS, which would wait to say goodbye.
  }

  /** The ticks of resting connections fall together, so that any number share one wake-up. */
  private void tickLater(ChannelHandlerContext context) {
    long gap = MILLISECONDS.toNanos(tickMillis);
    long early = liveness.rests() ? Math.floorMod(System.nanoTime(), gap) : 0;
    ticker = context.executor().schedule(() -> tick(context), gap - early, NANOSECONDS);
  }

  private void tick(ChannelHandlerContext context) {
    tickLater(context);
    switch (liveness.tick(
        !context.channel().config().isAutoRead(),
        actualReadableBytes() > 0,
        connection == null || connection.queuedBytes() > 0)) {
      case NOTHING -> {}
      case KEEP_ALIVE -> keepAlive(context);
      case CLOSE_SILENT -> exceptionCaught(context, new IOException("the peer does not answer"));
      case CLOSE_UNUSED -> context.close();
    }
  }

  private void keepAlive(ChannelHandlerContext context) {
    liveness.onKeepAliveWritten();
    context.writeAndFlush(context.alloc().directBuffer(Integer.BYTES).writeInt(KEEP_ALIVE));
  }
}
