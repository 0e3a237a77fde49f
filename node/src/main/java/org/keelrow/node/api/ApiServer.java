package org.keelrow.node.api;

import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.TlsKeyPair;
import com.linecorp.armeria.common.grpc.GrpcSerializationFormats;
import com.linecorp.armeria.common.metric.NoopMeterRegistry;
import com.linecorp.armeria.common.util.EventLoopGroups;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.docs.DocService;
import com.linecorp.armeria.server.file.FileService;
import com.linecorp.armeria.server.grpc.GrpcService;
import io.netty.channel.EventLoopGroup;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.keelrow.api.AddressFile;
import org.keelrow.net.Address;
import org.keelrow.net.ConfigException;
import org.keelrow.net.PrivateFiles;
import org.keelrow.net.ProcessConfig;
import org.keelrow.node.Host;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's one API port: gRPC, JSON, the schema's docs, health, metrics and the console. */
public final class ApiServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ApiServer.class);
  private static final int MAX_MESSAGE_BYTES = 8 << 20;
  private static final int MAX_CONNECTIONS = 4096;
  private static final int MAX_CALLS_PER_CONNECTION = 20_000;
  private static final Duration REQUEST_LIMIT = Duration.ofSeconds(30);
  private static final Duration IDLE_LIMIT = Duration.ofMinutes(2);
  private static final String CONSOLE_POLICY =
      "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  private final Server server;
  private final EventLoopGroup loops;
  private final Blotters blotters;

  private ApiServer(Server server, EventLoopGroup loops, Blotters blotters) {
    this.blotters = blotters;
    this.loops = loops;
    this.server = server;
  }

  /** Listens at once. Until the host serves, calls are answered with {@code NOT_READY}. */
  public static ApiServer start(Host host) {
    ProcessConfig.NodeSettings settings = host.config().nodeSettings();
    ServerBuilder builder = listener(settings);
    Tokens tokens = new Tokens(settings.tokens());
    Gate gate = new Gate(tokens);
    Access access = new Access(host, new Names(host.directory()));
    Commands commands = new Commands(host, access);
    Blotters blotters = new Blotters(host, access.names());
    new PlainRoutes(access, commands, gate).addTo(builder);
    EventLoopGroup loops = EventLoopGroups.newEventLoopGroup(host.config().threads(), "api", true);
    Server server =
        builder
            .workerGroup(loops, false)
            .meterRegistry(NoopMeterRegistry.get())
            .maxNumConnections(MAX_CONNECTIONS)
            .http2MaxStreamsPerConnection(MAX_CALLS_PER_CONNECTION)
            .maxRequestLength(MAX_MESSAGE_BYTES)
            .requestTimeout(REQUEST_LIMIT)
            .idleTimeout(IDLE_LIMIT)
            .disableServerHeader()
            .setHeader(HttpHeaderNames.X_CONTENT_TYPE_OPTIONS, "nosniff")
            .service(grpc(new KeelrowService(access, commands, blotters, tokens), gate))
            .serviceUnder("/docs", new DocService())
            .serviceUnder(
                "/console",
                FileService.builder(ApiServer.class.getClassLoader(), "console")
                    .setHeader(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONSOLE_POLICY)
                    .build())
            .service("/", (_, _) -> HttpResponse.ofRedirect("/console/"))
            .build();
    try {
      server.start().join();
    } catch (CompletionException e) {
      throw new ConfigException(
          "node.api: cannot listen on " + settings.api() + ": " + e.getCause());
    }
    blotters.resume();
    ApiServer started = new ApiServer(server, loops, blotters);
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
    server.stop().whenComplete((_, _) -> loops.shutdownGracefully());
  }

  private static ServerBuilder listener(ProcessConfig.NodeSettings settings) {
    InetSocketAddress address = settings.api().resolve();
    ProcessConfig.ApiTls tls = settings.tls();
    if (tls == null) {
      if (address.isUnresolved() || !address.getAddress().isLoopbackAddress()) {
        throw new ConfigException(
            "node.api: "
                + settings.api()
                + " is not loopback, so it needs a [node.tls] table"
                + " with a certificate and a key");
      }
      return Server.builder().http(address);
    }
    byte[] key = PrivateFiles.read(tls.key()).getBytes(StandardCharsets.UTF_8);
    try (InputStream certificate = Files.newInputStream(tls.certificate())) {
      return Server.builder()
          .https(address)
          .tls(TlsKeyPair.of(new ByteArrayInputStream(key), certificate));
    } catch (IOException | IllegalArgumentException e) {
      throw new ConfigException(tls.certificate(), "is not a PEM certificate with its key: " + e);
    }
  }

  private static GrpcService grpc(KeelrowService service, Gate gate) {
    return GrpcService.builder()
        .addService(StrictProto.around(service.bindService()))
        .intercept(gate)
        .supportedSerializationFormats(
            GrpcSerializationFormats.PROTO, GrpcSerializationFormats.JSON)
        .enableUnframedRequests(true)
        .unframedGrpcErrorHandler((_, status, _) -> HttpErrors.of(status))
        .useClientTimeoutHeader(false)
        .maxRequestMessageLength(MAX_MESSAGE_BYTES)
        .jsonMarshallerFactory(_ -> new StrictJson())
        .build();
  }
}
