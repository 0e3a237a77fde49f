package org.keelrow.api;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.AttributeKey;
import java.util.concurrent.TimeUnit;

/**
 * Pings an HTTP/2 connection on which nothing has been read for one gap, and closes it after two.
 * Armeria's own pings take a write for a sign of life, so they never test a busy connection.
 */
public final class SilenceWatch extends IdleStateHandler {
  private static final AttributeKey<Boolean> WATCHED =
      AttributeKey.valueOf(SilenceWatch.class, "watched");

  private SilenceWatch(long gapMs) {
    super(gapMs, 0, 0, TimeUnit.MILLISECONDS);
  }

  /** Only the first call for a connection has any effect. A gap of 0 watches nothing. */
  public static void watch(Channel connection, long gapMs) {
    if (connection.attr(WATCHED).setIfAbsent(true) == null) {
      connection.pipeline().addFirst(new SilenceWatch(gapMs));
    }
  }

  @Override
  protected void channelIdle(ChannelHandlerContext context, IdleStateEvent silence) {
    ChannelHandlerContext http2 = context.pipeline().context(Http2ConnectionHandler.class);
    if (http2 == null) {
      return;
    }
    if (silence.isFirst()) {
      var _ =
          ((Http2ConnectionHandler) http2.handler())
              .encoder()
              .writePing(http2, false, 0, http2.newPromise());
      http2.flush();
    } else {
      // Below HTTP/2 and TLS, whose goodbyes would wait for an answer.
      var _ = context.close();
    }
  }
}
