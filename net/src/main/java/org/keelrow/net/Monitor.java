package org.keelrow.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@code /health}, {@code /ready} and {@code /metrics} over plain HTTP, for a process that
 * has no client API. It asks for no token, so it must be given nothing private.
 */
public final class Monitor implements AutoCloseable {
  private static final String TEXT = "text/plain; charset=utf-8";

  private final @Nullable HttpServer server;

  private Monitor(@Nullable HttpServer server) {
    this.server = server;
  }

  /**
   * Starts to serve, unless there is no address. Both callbacks may block.
   *
   * @param waitingFor what keeps the process from being ready, or null if it is
   */
  public static Monitor start(
      @Nullable Address address, Supplier<@Nullable String> waitingFor, Consumer<Scrape> metrics) {
    if (address == null) {
      return new Monitor(null);
    }
    try {
      HttpServer server = HttpServer.create(address.resolve(), 0);
      server.setExecutor(Thread::startVirtualThread);
      server.createContext("/", exchange -> answer(exchange, waitingFor, metrics));
      server.start();
      return new Monitor(server);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot listen on " + address + ": " + e.getMessage(), e);
    }
  }

  /** The port that it really got. */
  public int port() {
    return Objects.requireNonNull(server, "it has no address").getAddress().getPort();
  }

  @Override
  public void close() {
    if (server != null) {
      server.stop(0);
    }
  }

  private static void answer(
      HttpExchange exchange, Supplier<@Nullable String> waitingFor, Consumer<Scrape> metrics)
      throws IOException {
    try (exchange) {
      switch (exchange.getRequestURI().getPath()) {
        case "/health" -> send(exchange, 200, TEXT, "up\n");
        case "/ready" -> {
          String missing = waitingFor.get();
          if (missing == null) {
            send(exchange, 200, TEXT, "ready\n");
          } else {
            send(exchange, 503, TEXT, "waits for " + missing + "\n");
          }
        }
        case "/metrics" -> {
          Scrape scrape = new Scrape();
          scrape.gauge("ready", "1 if /ready answers 200", waitingFor.get() == null ? 1 : 0);
          metrics.accept(scrape);
          send(exchange, 200, Scrape.CONTENT_TYPE, scrape.text());
        }
        default -> send(exchange, 404, TEXT, "try /health, /ready or /metrics\n");
      }
    }
  }

  private static void send(HttpExchange exchange, int status, String type, String text)
      throws IOException {
    byte[] body = text.getBytes(UTF_8);
    exchange.getResponseHeaders().set("Content-Type", type);
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
  }
}
