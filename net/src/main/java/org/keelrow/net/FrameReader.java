package org.keelrow.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one connection above TLS. Each end checks the other's fingerprint and only then sends its
 * greeting, which carries the format version. After that come frames, each behind a 4-byte length;
 * a length of -1 is a keep-alive, for which {@link Liveness} has the rules.
 */
final class FrameReader extends ByteToMessageDecoder {
  private static final Logger LOG = LoggerFactory.getLogger(FrameReader.class);
  private static final Warnings WARNINGS = new Warnings(LOG);
  private static final int FORMAT = 4;
  private static final int GREETING = 'K' << 24 | 'R' << 16 | FORMAT;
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
      var session = context.pipeline().get(SslHandler.class).engine().getSession();
      Fingerprint shown = Fingerprint.of(session.getPeerCertificates()[0]);
      if (admits.test(shown)) {
        peer = shown;
        if (handler.isTrusted(shown)) {
          share.release();
        }
        writeInt(context, GREETING);
      } else {
        exceptionCaught(context, new ProtocolException("unexpected identity " + shown));
      }
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws ProtocolException {
    liveness.onBytes();
    if (failed) {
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
    if (in.readInt() != GREETING) {
      handler.onOtherRelease(Connection.hostOf(context.channel()));
      throw new ProtocolException("the peer does not speak format " + FORMAT);
    }
    if (handler.mayRest(peer)) {
      liveness.rest(handler.closesWhenUnused());
    }
    connection = new Connection(context.channel(), peer, handler, share, liveness);
    handler.onOpen(connection);
  }

  private void readFrame(ChannelHandlerContext context, ByteBuf in, Connection connection)
      throws ProtocolException {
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
    writeInt(context, KEEP_ALIVE);
  }

  private static void writeInt(ChannelHandlerContext context, int value) {
    context.writeAndFlush(context.alloc().directBuffer(Integer.BYTES).writeInt(value));
  }
}
