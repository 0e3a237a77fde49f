package org.keelrow.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Sits on a listening socket and drops, before any handshake, what one address opens beyond its
 * share. {@link PeerBudget} bounds the total.
 */
final class ConnectionLimit extends ChannelInboundHandlerAdapter {
  static final int PER_ADDRESS = 256;

  private final Map<InetAddress, Integer> open = new ConcurrentHashMap<>();

  private final HandshakeRate rate;

  ConnectionLimit(int handshakesPerSecond) {
    this.rate = new HandshakeRate(handshakesPerSecond);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel child = (Channel) accepted;
    if (child.remoteAddress() instanceof InetSocketAddress remote
        && open.getOrDefault(remote.getAddress(), 0) < PER_ADDRESS
        && rate.admits(remote.getAddress(), System.nanoTime())) {
      InetAddress from = remote.getAddress();
      open.merge(from, 1, Integer::sum);
      child
          .closeFuture()
          .addListener(
              _ -> open.computeIfPresent(from, (_, count) -> count > 1 ? count - 1 : null));
      context.fireChannelRead(child);
    } else {
      child.unsafe().closeForcibly(); // It has no event loop yet, which close() needs.
    }
  }
}
