package org.keelrow.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;

/** Serves {@code /health} and {@code /ready} for a whole machine, at one port and with no token. */
final class Probes implements AutoCloseable {
  private final Site site;
  private final HttpServer server;

  Probes(Site site, int port) {
    this.site = site;
    try {
      server = HttpServer.create(new InetSocketAddress(port), 0);
    } catch (IOException e) {
      throw new DeployException("Cannot serve probes at port " + port + ": " + e.getMessage());
    }
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/health", exchange -> send(exchange, 200, "up\n"));
    server.createContext("/ready", this::answerReady);
    server.start();
  }

  /** Like 'keelrow status', it counts a standby as ready. */
  private void answerReady(HttpExchange exchange) throws IOException {
    String whyNot = whyNotReady();
    send(exchange, whyNot.isEmpty() ? 200 : 503, whyNot.isEmpty() ? "ready\n" : whyNot);
  }

  /** No answer is sent under this lock, since that waits for the rest of the request. */
  private synchronized String whyNotReady() {
    return new Roster(site).expected().stream().map(this::whyNotReady).collect(joining());
  }

  private String whyNotReady(Home home) {
    Condition condition = Condition.of(site, home);
    return condition.isReady() ? "" : home.name() + " " + condition.why() + "\n";
  }

  private static void send(HttpExchange exchange, int status, String text) throws IOException {
    try (exchange) {
      byte[] body = text.getBytes(UTF_8);
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
