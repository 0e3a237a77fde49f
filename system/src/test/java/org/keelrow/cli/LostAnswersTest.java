package org.keelrow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.v1.Request;
import org.keelrow.net.PrivateFiles;

/** Commands against a node that reads each change, and then closes the connection unanswered. */
class LostAnswersTest {
  private final List<byte[]> received = new CopyOnWriteArrayList<>();

  @TempDir Path folder;
  private HttpServer node;
  private String options;

  /** If not empty, the detail of a NOT_READY that it gives in place of closing. */
  private volatile String notReady = "";

  @BeforeEach
  void start() throws IOException {
    node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        call -> {
          try (call) {
            byte[] body = call.getRequestBody().readAllBytes();
            if (call.getRequestURI().getPath().endsWith("/GetNode")) {
              call.getResponseHeaders().set("Connection", "close");
              call.getResponseHeaders().set("Content-Type", "application/protobuf");
              call.sendResponseHeaders(200, -1);
            } else if (!notReady.isEmpty()) {
              call.getResponseHeaders().set("Content-Type", "application/json");
              call.sendResponseHeaders(503, 0);
              String error = "{\"code\": \"NOT_READY\", \"detail\": \"%s\"}".formatted(notReady);
              call.getResponseBody().write(error.getBytes(UTF_8));
            } else {
              received.add(body);
            }
          }
        });
    node.start();
    Path token = folder.resolve("token");
    PrivateFiles.write(token, "secret");
    options =
        " --as miller --node http://127.0.0.1:%s --token-file %s "
            .formatted(node.getAddress().getPort(), token);
  }

  @AfterEach
  void stop() {
    node.stop(0);
  }

  /** In a process of its own, since a JVM decides only once whether it sends calls again. */
  @Test
  void aTokenIsAskedForOnceAndIsPending() throws IOException, InterruptedException {
    List<String> line = new ArrayList<>();
    line.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    line.addAll(List.of("-cp", System.getProperty("java.class.path"), Keelrow.class.getName()));
    line.addAll(List.of(("token create" + options).split(" ")));
    Process command = new ProcessBuilder(line).redirectErrorStream(true).start();

    assertThat(new String(command.getInputStream().readAllBytes(), UTF_8))
        .contains("keelrow token list");
    assertThat(command.waitFor()).isEqualTo(3);
    assertThat(received).hasSize(1);
  }

  @Test
  void anImportIsPendingUnlessItWasADryRun() throws IOException {
    Path file = Files.writeString(folder.resolve("trades.csv"), "trade_id\n");
    assertThat(Outcome.of("blotter import" + options + file).failed(3))
        .contains("keelrow blotter list");
    assertThat(Outcome.of("blotter import --dry-run" + options + file).failed(4))
        .doesNotContain("may have happened");
  }

  @Test
  void aChangeThatTheNodeGaveUpWaitingForIsPending() {
    notReady = "the node is starting";
    Outcome.of("blotter cancel" + options + "T1").failed(4);
    notReady = "no answer came in time; it may have taken effect";
    assertThat(Outcome.of("blotter cancel" + options + "T1").failed(3))
        .contains("keelrow blotter list");
  }

  @Test
  void thePrintedRepeatIsTheSameRequestAfterTwoDashes() throws IOException {
    String advice = Outcome.of("transfer --wait 1ms" + options + "-- london 5").failed(3);
    int beforeTheRepeat = received.size();
    Outcome.of(advice.substring(advice.lastIndexOf(" transfer "))).failed(3);

    assertThat(received).hasSizeGreaterThan(beforeTheRepeat);
    Request first = Request.parseFrom(received.getFirst());
    Request repeat = Request.parseFrom(received.getLast());
    assertThat(repeat.getRequestId()).isNotEmpty().isEqualTo(first.getRequestId());
    assertThat(repeat.getTransfer()).isEqualTo(first.getTransfer());
  }
}
