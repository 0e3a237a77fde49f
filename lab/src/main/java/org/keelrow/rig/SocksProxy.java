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
  /**
   * @param delay added in each direction
   * @param gate says at any time whether traffic passes
   * @param out carries what the client sends
   * @param back carries what it receives
   */
  record Path(Duration delay, BooleanSupplier gate, Line out, Line back) {}

  private final Function<Address, Optional<Path>> paths;

  private SocksProxy(Function<Address, Optional<Path>> paths) {
    this.paths = paths;
  }

  /**
   * Listens on loopback until the threads are shut down.
   *
   * @param paths empty for a destination that is not allowed
   */
  static Address listen(EventLoopGroup threads, Function<Address, Optional<Path>> paths) {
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
                            new SocksProxy(paths));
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
      paths
          .apply(destination)
          .ifPresentOrElse(
              path -> connect(client, destination, path),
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

  private void connect(Channel client, Address destination, Path path) {
    if (!client.isActive()) {
      return;
    }
    if (!path.gate.getAsBoolean()) {
      client
          .eventLoop()
          .schedule(
              () -> connect(client, destination, path), Relay.POLL_NANOS, TimeUnit.NANOSECONDS);
      return;
    }
    new Bootstrap()
        .group(client.eventLoop())
        .channel(NioSocketChannel.class)
        .option(ChannelOption.AUTO_READ, false)
        .handler(new Relay(client, path.delay, path.gate, path.back))
        .connect(destination.resolve())
        .addListener(
            (ChannelFutureListener)
                attempt -> {
                  if (attempt.isSuccess()) {
                    join(client, attempt.channel(), path);
                  } else {
                    refuse(client, Socks5CommandStatus.CONNECTION_REFUSED);
                  }
                });
  }

  private void join(Channel client, Channel far, Path path) {
    if (!client.isActive()) {
      far.close();
      return;
    }
    client.writeAndFlush(
        new DefaultSocks5CommandResponse(Socks5CommandStatus.SUCCESS, Socks5AddressType.IPv4));
    client.pipeline().replace(this, "relay", new Relay(far, path.delay, path.gate, path.out));
    client.pipeline().remove(Socks5CommandRequestDecoder.class);
    far.config().setAutoRead(true);
  }

  private static void refuse(Channel client, Socks5CommandStatus status) {
    client
        .writeAndFlush(new DefaultSocks5CommandResponse(status, Socks5AddressType.IPv4))
        .addListener(ChannelFutureListener.CLOSE);
  }
}
