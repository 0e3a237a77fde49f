package org.keelrow.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.proxy.Socks5ProxyHandler;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import javax.net.ssl.SSLException;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/**
 * A process's I/O threads, and its way to listen and dial. Every connection is TLS 1.3 with both
 * ends known by {@link Fingerprint}. One whose peer is frozen or cut off closes within 8 seconds,
 * unless it {@link FrameHandler#mayRest rests}.
 */
public final class Transport implements AutoCloseable {
  private static final Duration TICK = Duration.ofMillis(1500);
  private static final ChannelOption<Integer> KEEP_IDLE =
      NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE);

  /** Sooner, since the other end cannot dial back if the router forgets. */
  private static final int KEEP_IDLE_SECONDS_ACROSS_NAT = 4;

  /**
   * These find a resting connection's peer gone without waking either program. They also keep its
   * path open, since firewalls and tunnels forget one after as little as half a minute.
   */
  private static final Map<ChannelOption<?>, Object> TCP_KEEP_ALIVES =
      Map.of(
          ChannelOption.SO_KEEPALIVE,
          true,
          KEEP_IDLE,
          20,
          NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL),
          5,
          NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT),
          4);

  /** What is left for frames that wait for a dial. A link may hold as much as stays free. */
  final AtomicLong dialRoom = new AtomicLong(Runtime.getRuntime().maxMemory() / 16);

  final @Nullable Address proxy;
  final Resolver resolver;
  final Reachability reachability = new Reachability(this);

  private final Identity identity;
  private final long tickMillis;
  private final PeerBudget budget;
  private final @Nullable InetAddress source;
  private final EventLoopGroup loops;
  private final SslContext serverTls;
  private final SslContext clientTls;

  /**
   * @param proxy a SOCKS5 proxy for outgoing connections
   */
  public Transport(Identity identity, @Nullable Address proxy, int threads) {
    this(identity, proxy, threads, TICK);
  }

  Transport(Identity identity, @Nullable Address proxy, int threads, Duration tick) {
    this(identity, proxy, threads, tick, Resolver.SYSTEM);
  }

  Transport(
      Identity identity, @Nullable Address proxy, int threads, Duration tick, Resolver resolver) {
    this(
        identity,
        proxy,
        loopsOf(threads),
        tick,
        resolver,
        new PeerBudget(Runtime.getRuntime().maxMemory()),
        null);
  }

  private Transport(
      Identity identity,
      @Nullable Address proxy,
      EventLoopGroup loops,
      Duration tick,
      Resolver resolver,
      PeerBudget budget,
      @Nullable InetAddress source) {
    this.budget = budget;
    this.source = source;
    this.identity = identity;
    this.proxy = proxy;
    this.resolver = resolver;
    this.tickMillis = tick.toMillis();
    this.serverTls =
        tls(
            SslContextBuilder.forServer(identity.privateKey(), identity.certificate())
                .clientAuth(ClientAuth.REQUIRE));
    this.clientTls =
        tls(
            SslContextBuilder.forClient()
                .keyManager(identity.privateKey(), identity.certificate())
                .endpointIdentificationAlgorithm(null));
    this.loops = loops;
    NetworkProblems.OF_PROCESS.add(reachability);
  }

  private static EventLoopGroup loopsOf(int threads) {
    return new MultiThreadIoEventLoopGroup(
        threads, new DefaultThreadFactory("net", true), NioIoHandler.newFactory());
  }

  /**
   * Another peer on the same threads, which dials from that address of this machine. It is for a
   * program that plays a crowd. Closing either closes both.
   */
  public Transport as(Identity other, InetAddress from) {
    return new Transport(
        other, proxy, loops, Duration.ofMillis(tickMillis), resolver, budget, from);
  }

  /** The transport that a config describes. */
  public static Transport of(ProcessConfig config) {
    long heap = Runtime.getRuntime().maxMemory();
    return new Transport(
        Identity.read(config.identity()),
        config.proxy(),
        loopsOf(config.threads()),
        TICK,
        Resolver.SYSTEM,
        config.role() == ProcessConfig.Role.LEDGER
            ? PeerBudget.ofReplica(heap)
            : new PeerBudget(heap),
        null);
  }

  /** How many connections of untrusted peers it can hold. */
  public int capacity() {
    return budget.mostConnections;
  }

  /** A listening socket. Closing it leaves its connections open. */
  public static final class Listener implements AutoCloseable {
    private final Channel channel;
    private final Endpoint endpoint;

    private Listener(Channel channel, Endpoint endpoint) {
      this.channel = channel;
      this.endpoint = endpoint;
    }

    /** How to reach it, with the port that it really got. */
    public Endpoint endpoint() {
      return endpoint;
    }

    @Override
    public void close() {
      channel.close().awaitUninterruptibly();
    }
  }

  public Identity identity() {
    return identity;
  }

  /** The I/O threads, for short timed tasks. */
  public ScheduledExecutorService scheduler() {
    return loops;
  }

  /** Runs a short task on an I/O thread, unless the transport is closed. */
  public void execute(Runnable task) {
    execute(loops.next(), task);
  }

  /** Accepts connections from the peers that {@code admits} lets in. */
  public Listener listen(Address address, Predicate<Fingerprint> admits, FrameHandler handler) {
    InetSocketAddress own;
    try {
      own = resolver.forListening(address);
    } catch (UnknownHostException e) {
      throw cannotListen(address, e);
    }
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(new ConnectionLimit(handler.handshakesPerSecond()))
            .childHandler(pipeline(serverTls, null, admits, handler))
            .bind(own)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw cannotListen(address, bound.cause());
    }
    int port = ((InetSocketAddress) bound.channel().localAddress()).getPort();
    return new Listener(
        bound.channel(), new Endpoint(new Address(address.host(), port), identity.fingerprint()));
  }

  private static UncheckedIOException cannotListen(Address address, Throwable why) {
    return new UncheckedIOException(
        "cannot listen on " + address + ": " + Causes.inWords(why), new IOException(why));
  }

  /** A link that dials now, and again whenever it is not connected, until it is closed. */
  public Link connect(Endpoint endpoint, FrameHandler handler) {
    return dialNow(endpoint, handler, Link.Kind.CONFIGURED);
  }

  /** As {@link #connect}, but to an endpoint that a peer has listed, and the config has not. */
  public Link connectToListed(Endpoint endpoint, FrameHandler handler) {
    return dialNow(endpoint, handler, Link.Kind.LISTED);
  }

  /** As {@link #connectOnDemand}, but to an endpoint that the config names. */
  public Link connectOccasionally(Endpoint endpoint, FrameHandler handler) {
    return new Link(this, loops.next(), endpoint, handler, Link.Kind.OCCASIONAL);
  }

  /** Stops reporting that dials have failed, since it can do without that endpoint. */
  public void forgetFailures(Endpoint endpoint) {
    reachability.forget(endpoint);
  }

  /** A link that dials only when it has a frame to send. */
  public Link connectOnDemand(Endpoint endpoint, FrameHandler handler) {
    return new Link(this, loops.next(), endpoint, handler, Link.Kind.ON_DEMAND);
  }

  /** As {@link #connect}, but as a newcomer would, who knows no address that worked before. */
  public Link probe(Endpoint endpoint, FrameHandler handler) {
    return dialNow(endpoint, handler, Link.Kind.PROBE);
  }

  private Link dialNow(Endpoint endpoint, FrameHandler handler, Link.Kind kind) {
    Link link = new Link(this, loops.next(), endpoint, handler, kind);
    link.startDialing();
    return link;
  }

  /** Writes what was just sent, closes every listener and connection, and stops the threads. */
  @Override
  public void close() {
    NetworkProblems.OF_PROCESS.remove(reachability);
    if (!loops.isShuttingDown()) {
      // A thread that is told to stop closes its channels before it runs the tasks that it has.
      for (EventExecutor loop : loops) {
        var caughtUp = loop.<Boolean>newPromise();
        execute(loop, () -> caughtUp.trySuccess(true));
        caughtUp.awaitUninterruptibly(1000);
      }
    }
    loops.shutdownGracefully(0, 1000, MILLISECONDS).awaitUninterruptibly(5000);
  }

  /** How long a dial or a look-up may keep failing before that is reported. */
  long patienceMillis() {
    return 3 * tickMillis;
  }

  ChannelFuture dial(
      EventLoop loop, Dial.Route route, Predicate<Fingerprint> admits, FrameHandler handler) {
    return new Bootstrap()
        .group(loop)
        .disableResolver()
        .channel(NioSocketChannel.class)
        .handler(pipeline(clientTls, route, admits, handler))
        .connect(route.target(), source == null ? null : new InetSocketAddress(source, 0))
        .addListener((ChannelFutureListener) Transport::onDialled);
  }

  /** Makes a connection of a tunnel, as of a socket that was dialled or else accepted. */
  void secure(Tunnel tunnel, boolean dialled, Predicate<Fingerprint> admits, FrameHandler handler) {
    var route = dialled ? new Dial.Route((InetSocketAddress) tunnel.remoteAddress(), null) : null;
    tunnel.pipeline().addLast(pipeline(dialled ? clientTls : serverTls, route, admits, handler));
  }

  EventLoop nextLoop() {
    return loops.next();
  }

  /** Whether a connection leaves a private network, and so most likely crosses NAT. */
  static boolean crossesNat(InetAddress own, InetAddress remote) {
    return own.isSiteLocalAddress()
        && !(remote.isSiteLocalAddress() && remote.getAddress()[0] == own.getAddress()[0]);
  }

  private static void onDialled(ChannelFuture dialled) {
    Channel channel = dialled.channel();
    if (!channel.isOpen()) {
      return;
    }
    if (!dialled.isSuccess()) {
      channel.close();
    } else if (channel.localAddress() instanceof InetSocketAddress own
        && channel.remoteAddress() instanceof InetSocketAddress remote
        && crossesNat(own.getAddress(), remote.getAddress())) {
      channel.config().setOption(KEEP_IDLE, KEEP_IDLE_SECONDS_ACROSS_NAT);
    }
  }

  static void execute(EventExecutor loop, Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException shutDown) {
      // The transport is closed, and so is whatever the task concerns.
    }
  }

  private ChannelInitializer<Channel> pipeline(
      SslContext tls,
      Dial.@Nullable Route dialled,
      Predicate<Fingerprint> admits,
      FrameHandler handler) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        if (dialled != null && dialled.proxy() != null) {
          channel.pipeline().addLast(new Socks5ProxyHandler(dialled.proxy()));
        }
        channel.config().setOptions(TCP_KEEP_ALIVES);
        channel.pipeline().addLast(tls.newHandler(channel.alloc()));
        var share =
            budget.admit(channel, dialled != null ? dialled.target() : channel.remoteAddress());
        channel.pipeline().addLast(new FrameReader(admits, handler, tickMillis, share));
      }
    };
  }

  /** TLS proves who the peer is; {@link FrameReader} then decides whether that peer is wanted. */
  private static SslContext tls(SslContextBuilder builder) {
    try {
      return builder
          .sslProvider(SslProvider.OPENSSL)
          .protocols("TLSv1.3")
          .trustManager(new PinnedTrust(_ -> true))
          .build();
    } catch (SSLException e) {
      throw new UncheckedIOException("cannot set up TLS", e);
    }
  }
}
