package org.keelrow.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Files;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@code /health}, {@code /ready}, {@code /metrics}, {@code /status} and {@code /usage} over
 * plain HTTP. Those ask for no token, so it must be given nothing private.
 */
public final class Monitor implements AutoCloseable {
  static final int MAX_CONNECTIONS = Descriptors.MONITOR.fit(256);

  static final String TEXT = "text/plain; charset=utf-8";
  private static final String ADDRESS_FILE = "monitor.url";
  private static final int PATIENCE_MS = 2000;
  private static final int DISK_WATCH_S = 5;
  private static final ObjectMapper JSON =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  static {
    // The JDK's server takes its limits in no other way.
    System.setProperty("jdk.httpserver.maxConnections", Integer.toString(MAX_CONNECTIONS));
    System.setProperty(
        "sun.net.httpserver.maxIdleConnections", Integer.toString(MAX_CONNECTIONS / 2));
    System.setProperty("sun.net.httpserver.maxReqHeaderSize", "8192");
    System.setProperty("sun.net.httpserver.maxReqTime", "5");
    System.setProperty("sun.net.httpserver.maxRspTime", "30");
  }

  /**
   * What a process says of itself at {@code /status}.
   *
   * @param standing only a node has one, from 0.10.0 on
   */
  public record Report(
      String name,
      String version,
      List<Problem> problems,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Standing standing) {}

  private final ProcessConfig config;
  private final Problems problems;
  private final Consumer<Scrape> metrics;
  private final Supplier<@Nullable Standing> standing;
  private final HttpServer server;

  /** Keeps trying the disk, so that the first to ask hears of a stall. */
  private final ScheduledExecutorService diskWatch =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("disk-watch").daemon().factory());

  private Monitor(
      ProcessConfig config,
      Problems problems,
      Consumer<Scrape> metrics,
      Supplier<@Nullable Standing> standing,
      HttpServer server) {
    this.standing = standing;
    this.config = config;
    this.problems = problems;
    this.metrics = metrics;
    this.server = server;
  }

  /**
   * Serves at the config's {@code monitor} address, or else at a free port on loopback, and leaves
   * the address in the data folder for {@link #ask}.
   *
   * @param metrics may block
   */
  public static Monitor start(ProcessConfig config, Problems problems, Consumer<Scrape> metrics) {
    return start(config, problems, metrics, null);
  }

  /** The same, for a process that takes an {@link OperatorsWord}. */
  public static Monitor start(
      ProcessConfig config,
      Problems problems,
      Consumer<Scrape> metrics,
      @Nullable UnaryOperator<String> words) {
    return start(config, problems, metrics, words, () -> null);
  }

  /** The same, for a node. */
  public static Monitor start(
      ProcessConfig config,
      Problems problems,
      Consumer<Scrape> metrics,
      @Nullable UnaryOperator<String> words,
      Supplier<@Nullable Standing> standing) {
    Address address = Objects.requireNonNullElse(config.monitor(), Address.loopback(0));
    problems.watch(() -> DiskSpace.problem(config));
    NetworkProblems.OF_PROCESS.reportTo(problems, config.listen());
    try {
      InetSocketAddress own = address.forListening();
      var monitor = new Monitor(config, problems, metrics, standing, HttpServer.create(own, 0));
      monitor.server.setExecutor(Thread::startVirtualThread);
      monitor.server.createContext("/", monitor::answer);
      if (words != null) {
        monitor.server.createContext(OperatorsWord.PATH, new OperatorsWord(config, words));
      }
      monitor.server.start();
      // With no name in it, so that the process can be asked while names do not resolve.
      Files.writeString(
          PlainFiles.createFolder(config.data()).resolve(ADDRESS_FILE),
          "http://"
              + NetUtil.toSocketAddressString(own.getAddress().getHostAddress(), monitor.port()));
      var _ =
          monitor.diskWatch.scheduleWithFixedDelay(
              () -> DiskSpace.problem(config), DISK_WATCH_S, DISK_WATCH_S, TimeUnit.SECONDS);
      return monitor;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot monitor at " + address + ": " + e.getMessage(), e);
    }
  }

  /** The report of a process on this machine, unless it does not answer. */
  public static Optional<Report> ask(ProcessConfig process) {
    try (InputStream body = connect(process, "/status").getInputStream()) {
      // The file outlives its process, and another may have got the port since.
      return Optional.of(JSON.readValue(body, Report.class))
          .filter(report -> report.name.equals(process.name()));
    } catch (IOException | IllegalArgumentException down) {
      return Optional.empty();
    }
  }

  static URLConnection connect(ProcessConfig process, String path) throws IOException {
    URI monitor = URI.create(Files.readString(process.data().resolve(ADDRESS_FILE)));
    URLConnection request = monitor.resolve(path).toURL().openConnection(Proxy.NO_PROXY);
    request.setConnectTimeout(PATIENCE_MS);
    request.setReadTimeout(PATIENCE_MS);
    return request;
  }

  /** The port that it really got. */
  public int port() {
    return server.getAddress().getPort();
  }

  @Override
  public void close() {
    diskWatch.shutdown();
    server.stop(0);
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      switch (exchange.getRequestURI().getPath()) {
        case "/health" -> send(exchange, 200, TEXT, "up\n");
        case "/ready" -> {
          String why = problems.whyNotReady();
          send(exchange, why.isEmpty() ? 200 : 503, TEXT, (why.isEmpty() ? "ready" : why) + "\n");
        }
        case "/status" -> {
          var report = new Report(config.name(), Version.CURRENT, problems.now(), standing.get());
          send(exchange, 200, "application/json", JSON.writeValueAsString(report));
        }
        case "/usage" -> {
          var used = Consumption.now(problems.whyNotReady().isEmpty(), config.data());
          send(exchange, 200, "application/json", JSON.writeValueAsString(used));
        }
        case "/metrics" -> {
          Scrape scrape = new Scrape();
          problems.addTo(scrape);
          metrics.accept(scrape);
          send(exchange, 200, Scrape.CONTENT_TYPE, scrape.text());
        }
        default -> send(exchange, 404, TEXT, "try /health, /ready, /status, /usage or /metrics\n");
      }
    }
  }

  static void send(HttpExchange exchange, int status, String type, String text) throws IOException {
    byte[] body = text.getBytes(UTF_8);
    exchange.getResponseHeaders().set("Content-Type", type);
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
  }
}
