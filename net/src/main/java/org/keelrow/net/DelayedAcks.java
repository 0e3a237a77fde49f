package org.keelrow.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioChannelOption;
import jdk.net.ExtendedSocketOptions;

/**
 * Has TCP's acknowledgement of a frame wait for the reply, so that they share a packet. Linux does
 * that only until one has waited 40 ms in vain, which is usual with many peers, and must then be
 * asked again. Other systems ignore the request.
 */
final class DelayedAcks extends ChannelInboundHandlerAdapter {
  private static final ChannelOption<Boolean> AT_ONCE =
      NioChannelOption.of(ExtendedSocketOptions.TCP_QUICKACK);

  private static final long AGAIN_MILLIS = 50;

  /** The timers of all connections fall on multiples of this, and so share wake-ups. */
  private static final long GRID_MILLIS = 10;

  private boolean askingAgain;

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    ask(context.channel());
    if (!askingAgain) {
      askingAgain = true;
      long early = Math.floorMod(NANOSECONDS.toMillis(System.nanoTime()), GRID_MILLIS);
      var _ =
          context
              .executor()
              .schedule(() -> askAgain(context.channel()), AGAIN_MILLIS - early, MILLISECONDS);
    }
    context.fireChannelReadComplete();
  }

  private void askAgain(Channel channel) {
    askingAgain = false;
    ask(channel);
  }

  private static void ask(Channel channel) {
    if (channel.isActive()) {
      channel.config().setOption(AT_ONCE, false);
    }
  }
}
