package org.keelrow.rig;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.socksx.v5.DefaultSocks5CommandResponse;
import io.netty.handler.codec.socksx.v5.DefaultSocks5InitialResponse;
import io.netty.handler.codec.socksx.v5.Socks5AddressType;
import io.netty.handler.codec.socksx.v5.Socks5AuthMethod;
import io.netty.handler.codec.socksx.v5.Socks5CommandRequest;
import io.netty.handler.codec.socksx.v5.Socks5CommandRequestDecoder;
import io.netty.handler.codec.socksx.v5.Socks5CommandStatus;
import io.netty.handler.codec.socksx.v5.Socks5InitialRequestDecoder;
import io.netty.handler.codec.socksx.v5.Socks5Message;
import io.netty.handler.codec.socksx.v5.Socks5ServerEncoder;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.keelrow.net.Address;

/**
 * One connection to a SOCKS5 proxy, until it is joined to its destination by two {@link Relay}s.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A write that fails closes its channel.
final class SocksProxy extends SimpleChannelInboundHandler<Socks5Message> {
  private final Duration delay;
  private final Function<Address, Optional<BooleanSupplier>> gates;

  private SocksProxy(Duration delay, Function<Address, Optional<BooleanSupplier>> gates) {
    this.delay = delay;
    this.gates = gates;
  }

  /**
   * Listens on loopback until the threads are shut down.
   *
   * @param delay added in each direction
   * @param gates for a destination that is allowed, says at any time whether traffic passes
   */
  static Address listen(
      EventLoopGroup threads, Duration delay, Function<Address, Optional<BooleanSupplier>> gates) {
    Channel server =
        new ServerBootstrap()
            .group(threads)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel client) {
                    client
                        .pipeline()
                        .addLast(
                            Socks5ServerEncoder.DEFAULT,
                            new Socks5InitialRequestDecoder(),
                            new SocksProxy(delay, gates));
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel();
    return Address.loopback(((InetSocketAddress) server.localAddress()).getPort());
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Socks5Message message) {
    Channel client = context.channel();
    if (message.decoderResult().isFailure()) {
      client.close();
    } else if (message instanceof Socks5CommandRequest request) {
      Address destination = new Address(request.dstAddr(), request.dstPort());
      gates
          .apply(destination)
          .ifPresentOrElse(
              gate -> connect(client, destination, gate),
              () -> refuse(client, Socks5CommandStatus.FORBIDDEN));
    } else {
      client
          .pipeline()
          .replace(Socks5InitialRequestDecoder.class, "request", new Socks5CommandRequestDecoder());
      client.writeAndFlush(new DefaultSocks5InitialResponse(Socks5AuthMethod.NO_AUTH));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  private void connect(Channel client, Address destination, BooleanSupplier gate) {
    if (!client.isActive()) {
      return;
    }
    if (!gate.getAsBoolean()) {
      client
          .eventLoop()
          .schedule(
              () -> connect(client, destination, gate), Relay.POLL_NANOS, TimeUnit.NANOSECONDS);
      return;
    }
    new Bootstrap()
        .group(client.eventLoop())
        .channel(NioSocketChannel.class)
        .option(ChannelOption.AUTO_READ, false)
        .handler(new Relay(client, delay, gate))
        .connect(destination.resolve())
        .addListener(
            (ChannelFutureListener)
                attempt -> {
                  if (attempt.isSuccess()) {
                    join(client, attempt.channel(), gate);
                  } else {
                    refuse(client, Socks5CommandStatus.CONNECTION_REFUSED);
                  }
                });
  }

  private void join(Channel client, Channel far, BooleanSupplier gate) {
    if (!client.isActive()) {
      far.close();
      return;
    }
    client.writeAndFlush(
        new DefaultSocks5CommandResponse(Socks5CommandStatus.SUCCESS, Socks5AddressType.IPv4));
    client.pipeline().replace(this, "relay", new Relay(far, delay, gate));
    client.pipeline().remove(Socks5CommandRequestDecoder.class);
    far.config().setAutoRead(true);
  }

  private static void refuse(Channel client, Socks5CommandStatus status) {
    client
        .writeAndFlush(new DefaultSocks5CommandResponse(status, Socks5AddressType.IPv4))
        .addListener(ChannelFutureListener.CLOSE);
  }
}
