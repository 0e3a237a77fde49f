package org.keelrow.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** {@code open-and-mark.sh} against a mock node. */
@Timeout(60)
class ShellExampleTest {
  private static final String LOST = "";
  private static final String REFUSED = "{\"code\":\"UNAUTHENTICATED\",\"detail\":\"no\"}";
  private static final String DONE = "{\"outcome\":\"DONE\"}";

  private final List<String> tries = new CopyOnWriteArrayList<>();
  private String output = "";

  @Test
  void itRepeatsARequestWhoseConnectionWasLost() throws Exception {
    assertThat(exitAfter(LOST, REFUSED, DONE, DONE)).as(output).isZero();
    assertThat(tries.subList(0, 3)).containsOnly(tries.getFirst());
    assertThat(output).contains("Sending trade-");
  }

  @Test
  void itStopsIfTheFirstTryIsTurnedAway() throws Exception {
    assertThat(exitAfter(REFUSED)).isOne();
    assertThat(tries).hasSize(1);
  }

  @Test
  void itStopsAtAFailure() throws Exception {
    assertThat(exitAfter("{\"outcome\":\"PENDING\"}", "{\"outcome\":\"FAILED\"}")).isOne();
    assertThat(tries).hasSize(2);
  }

  private int exitAfter(String... answers) throws Exception {
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/keelrow.v1.Keelrow/GetCutOff", call -> send(call, "{\"height\":\"9\"}"));
    node.createContext(
        "/keelrow.v1.Keelrow/Execute",
        call -> {
          tries.add(new String(call.getRequestBody().readAllBytes(), UTF_8));
          send(call, answers[tries.size() - 1]);
        });
    node.start();
    String url = "http://127.0.0.1:" + node.getAddress().getPort();
    var builder = new ProcessBuilder("sh", "../examples/open-and-mark.sh", url, "a", "b", "c");
    builder.environment().put("KEELROW_TOKEN", "token");
    Process example = builder.redirectErrorStream(true).start();
    try {
      int exit = example.waitFor();
      output = new String(example.getInputStream().readAllBytes(), UTF_8);
      return exit;
    } finally {
      example.destroy();
      node.stop(0);
    }
  }

  private static void send(HttpExchange call, String body) throws IOException {
    try (call) {
      if (!body.equals(LOST)) {
        call.sendResponseHeaders(body.equals(REFUSED) ? 401 : 200, body.length());
        call.getResponseBody().write(body.getBytes(UTF_8));
      }
    }
  }
}
