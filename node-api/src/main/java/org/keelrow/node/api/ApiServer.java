package org.keelrow.node.api;

import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.grpc.GrpcSerializationFormats;
import com.linecorp.armeria.common.metric.NoopMeterRegistry;
import com.linecorp.armeria.common.util.EventLoopGroups;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.docs.DocService;
import com.linecorp.armeria.server.file.FileService;
import com.linecorp.armeria.server.grpc.GrpcService;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.AddressFile;
import org.keelrow.net.Address;
import org.keelrow.net.Causes;
import org.keelrow.net.ConfigException;
import org.keelrow.net.Descriptors;
import org.keelrow.net.ProcessConfig;
import org.keelrow.node.Host;
import org.keelrow.node.api.access.Access;
import org.keelrow.node.api.access.Audit;
import org.keelrow.node.api.access.TokenCalls;
import org.keelrow.node.api.access.TokenRecords;
import org.keelrow.node.api.access.Tokens;
import org.keelrow.node.api.blotter.Blotters;
import org.keelrow.node.api.commands.Commands;
import org.keelrow.node.api.commands.Countersigning;
import org.keelrow.node.api.common.Names;
import org.keelrow.node.api.results.ReportRoom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's one API port: gRPC, JSON, the schema's docs, health, metrics and the console. */
public final class ApiServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ApiServer.class);
  private static final int MAX_CALLS_PER_CONNECTION = 20_000;

  /** A client cancels each call whose deadline passes. Armeria allows only 400 a minute. */
  private static final int MAX_CANCELS_A_SECOND = 2 * MAX_CALLS_PER_CONNECTION;

  /** Far above the 1 MiB of a stream, so that streams which are held back leave room for others. */
  private static final int CONNECTION_WINDOW = 1 << 30;

  private static final Duration IDLE_LIMIT = Duration.ofMinutes(2);

  static {
    // These caches of Armeria's are static, and would keep the node of each server that has closed.
    System.setProperty("com.linecorp.armeria.routeCacheSpec", "off");
    System.setProperty("com.linecorp.armeria.routeDecoratorCacheSpec", "off");
  }

  private final Server server;
  private final EventLoopGroup loops;
  private final Blotters blotters;
  private final Countersigning countersigning;
  private final Audit audit;
  private final TokenRecords tokenRecords;
  private final @Nullable ApiCertificate certificate;

  private ApiServer(
      Server server,
      EventLoopGroup loops,
      Blotters blotters,
      Countersigning countersigning,
      Audit audit,
      TokenRecords tokenRecords,
      @Nullable ApiCertificate certificate) {
    this.countersigning = countersigning;
    this.audit = audit;
    this.tokenRecords = tokenRecords;
    this.certificate = certificate;
    this.blotters = blotters;
    this.loops = loops;
    this.server = server;
  }

  /** Listens at once. Until the host serves, calls are answered with {@code NOT_READY}. */
  public static ApiServer start(Host host) {
    return start(host, ApiLimits.DEFAULT);
  }

  static ApiServer start(Host host, ApiLimits limits) {
    ProcessConfig.NodeSettings settings = host.config().nodeSettings();
    ProcessConfig.ApiTls tls = settings.tls();
    ApiCertificate certificate = tls == null ? null : new ApiCertificate(tls);
    ServerBuilder builder = listener(settings, certificate);
    Tokens tokens = new Tokens(settings.tokens(), host.otherCopy() != null);
    Connections connections = new Connections(limits);
    Access access = new Access(host, new Names(host.directory()));
    Audit audit = new Audit(access, tokens);
    Commands commands = new Commands(host, access, audit, tokens);
    TokenRecords tokenRecords = new TokenRecords(host, tokens);
    Blotters blotters = new Blotters(host, access.names(), audit, tokenRecords::isRevoked);
    tokens.beforeEachCheck(tokenRecords::catchUp);
    tokens.beforeRefusing(tokenRecords::requireAllKnown);
    ConsoleOrigins origins = new ConsoleOrigins(host);
    TokenCalls tokenCalls = new TokenCalls(access, tokens, tokenRecords, audit);
    new PlainRoutes(access, commands).addTo(builder);
    EventLoopGroup loops = EventLoopGroups.newEventLoopGroup(host.config().threads(), "api", true);
    Server server =
        builder
            .workerGroup(loops, false)
            .maxNumConnections(
                limits.strangers() + limits.connections() + Descriptors.API_CLOSING.fit(1024))
            .meterRegistry(NoopMeterRegistry.get())
            .childChannelPipelineCustomizer(pipeline -> connections.onAccepted(pipeline.channel()))
            .decorator(new Gate(access, tokens, connections, limits).around(origins))
            .errorHandler(HttpErrors::ofFailure)
            .pingInterval(limits.pingGap())
            .http2MaxResetFramesPerWindow(MAX_CANCELS_A_SECOND, 1)
            .http2InitialConnectionWindowSize(CONNECTION_WINDOW)
            .http2MaxStreamsPerConnection(MAX_CALLS_PER_CONNECTION)
            .maxRequestLength(Gate.LARGEST_MESSAGE)
            .requestTimeout(limits.requestLimit())
            .idleTimeout(IDLE_LIMIT)
            .disableServerHeader()
            .setHeader(HttpHeaderNames.X_CONTENT_TYPE_OPTIONS, "nosniff")
            .service(
                grpc(
                    new KeelrowService(
                        access,
                        commands,
                        blotters,
                        tokenCalls,
                        new ReportRoom(limits.heapBytes()))),
                Gate::beforeTheBody)
            .serviceUnder("/docs", Gate.beforeTheBody(new DocService()))
            .serviceUnder(
                "/console",
                FileService.builder(ApiServer.class.getClassLoader(), "console")
                    .build()
                    .decorate(origins::withPolicy)
                    .decorate(Gate::beforeTheBody))
            .service("/", (_, _) -> HttpResponse.ofRedirect("/console/"))
            .build();
    try {
      server.start().join();
    } catch (CompletionException e) {
      throw cannotListen(settings, e);
    }
    blotters.resume();
    audit.start();
    tokenRecords.start();
    commands.countersigning().start();
    host.problems().watch(tokens::expiring);
    host.problems().watch(tokens::unsavedRevocation);
    if (certificate != null) {
      certificate.keepFresh(limits.certificateGap(), host.problems());
    }
    ApiServer started =
        new ApiServer(
            server, loops, blotters, commands.countersigning(), audit, tokenRecords, certificate);
    LOG.info("The API is on {}:{}", settings.api().host(), started.port());
    announce(settings, started.port());
    return started;
  }

  private static void announce(ProcessConfig.NodeSettings settings, int port) {
    URI plain = URI.create("http://" + new Address(settings.api().host(), port));
    try {
      new AddressFile(settings.tokens().resolveSibling(""))
          .write(settings.tls() == null ? Optional.of(plain) : Optional.empty());
    } catch (IOException e) {
      LOG.warn("Commands will start more slowly, since a file cannot be written: {}", e.toString());
    }
  }

  public int port() {
    // Armeria's activeLocalPort throws for an address that is not loopback or the wildcard.
    return server.activePorts().keySet().iterator().next().getPort();
  }

  /** Starts to close the port and its connections. Waiting would cost Netty's two quiet seconds. */
  @Override
  public void close() {
    blotters.close();
    countersigning.close();
    audit.close();
    tokenRecords.close();
    if (certificate != null) {
      certificate.stop();
    }
    server.stop().whenComplete((_, _) -> loops.shutdownGracefully());
  }

  /** After {@link #close}: done once the port is free. */
  public Future<?> whenClosed() {
    return server.stop();
  }

  private static ServerBuilder listener(
      ProcessConfig.NodeSettings settings, @Nullable ApiCertificate certificate) {
    InetSocketAddress address;
    try {
      address = settings.api().forListening();
    } catch (UnknownHostException e) {
      throw cannotListen(settings, e);
    }
    if (certificate == null) {
      if (!address.getAddress().isLoopbackAddress()) {
        throw new ConfigException(
            "node.api: "
                + settings.api()
                + " is not loopback, so it needs a [node.tls] table"
                + " with a certificate and a key");
      }
      return Server.builder().http(address);
    }
    return Server.builder().https(address).tlsProvider(certificate);
  }

  private static ConfigException cannotListen(ProcessConfig.NodeSettings settings, Exception why) {
    return new ConfigException(
        "node.api: cannot listen on " + settings.api() + ": " + Causes.inWords(why));
  }

  private static GrpcService grpc(KeelrowService service) {
    return GrpcService.builder()
        .addService(StrictProto.around(service.bindService()))
        .supportedSerializationFormats(
            GrpcSerializationFormats.PROTO, GrpcSerializationFormats.JSON)
        .enableUnframedRequests(true)
        .unframedGrpcErrorHandler((_, status, _) -> HttpErrors.of(status))
        .useClientTimeoutHeader(false)
        .maxRequestMessageLength(Gate.LARGEST_MESSAGE)
        .jsonMarshallerFactory(_ -> new StrictJson())
        .build();
  }
}
