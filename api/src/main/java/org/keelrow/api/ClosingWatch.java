package org.keelrow.api;

import com.linecorp.armeria.client.ClientFactory;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.AttributeKey;
import java.util.concurrent.TimeUnit;

/**
 * Closes a connection once its factory is closing. If a proxy has retired it, Armeria would wait
 * for its calls, and a stream may never end.
 */
final class ClosingWatch {
  private static final AttributeKey<Boolean> WATCHED =
      AttributeKey.valueOf(ClosingWatch.class, "watched");

  private ClosingWatch() {}

  /** Only the first call for a connection has any effect. */
  static void watch(Channel connection, ClientFactory factory) {
    if (connection.attr(WATCHED).setIfAbsent(true) == null) {
      var looks =
          connection
              .eventLoop()
              .scheduleWithFixedDelay(() -> look(connection, factory), 1, 1, TimeUnit.SECONDS);
      var _ = connection.closeFuture().addListener(_ -> looks.cancel(false));
    }
  }

  private static void look(Channel connection, ClientFactory factory) {
    // The first handler is below HTTP/2, whose own close waits.
    if (factory.isClosing()
        && connection.pipeline().firstContext() instanceof ChannelHandlerContext lowest) {
      var _ = lowest.close();
    }
  }
}
