package org.keelrow.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.condition.OS.LINUX;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.function.BooleanSupplier;
import jdk.net.ExtendedSocketOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;

class DelayedAcksTest {
  @Test
  @EnabledOnOs(LINUX)
  void aConnectionThatOnlyReadsIsLeftDelayingItsAcknowledgements() throws Exception {
    EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Channel channel =
          new Bootstrap()
              .group(loop)
              .channel(NioSocketChannel.class)
              .handler(new DelayedAcks())
              .connect(server.getLocalSocketAddress())
              .sync()
              .channel();
      BooleanSupplier atOnce =
          () -> channel.config().getOption(NioChannelOption.of(ExtendedSocketOptions.TCP_QUICKACK));
      try (Socket peer = server.accept()) {
        assertThat(atOnce.getAsBoolean()).isTrue();
        peer.getOutputStream().write(1);
        for (int i = 0; i < 1000 && atOnce.getAsBoolean(); i++) {
          Thread.sleep(10);
        }
        assertThat(atOnce.getAsBoolean()).isFalse();
      }
    } finally {
      loop.shutdownGracefully();
    }
  }
}
