package org.keelrow.net;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MonitorTest {
  private final Problems problems = new Problems();

  static ProcessConfig keeper(String name, Path folder) {
    var replica = new Endpoint(Address.loopback(1), Fingerprint.parse("00".repeat(32)));
    return new ProcessConfig(
        ProcessConfig.Role.KEEPER,
        name,
        Address.loopback(0),
        folder,
        folder,
        folder.resolve("data"),
        null,
        1,
        List.of(replica),
        List.of(),
        List.of(),
        null,
        null);
  }

  @Test
  void aWordIsTakenOnlyWithTheKeyOfThatRun(@TempDir Path folder) throws Exception {
    ProcessConfig config = keeper("one", folder);
    Path key = config.data().resolve("monitor.key");
    String earlier;
    try (var _ = Monitor.start(config, problems, _ -> {}, word -> "heard " + word)) {
      assertThat(OperatorsWord.tell(config, "begin")).contains("heard begin");
      earlier = PrivateFiles.read(key);
    }

    try (HttpClient http = HttpClient.newHttpClient();
        Monitor monitor = Monitor.start(config, problems, _ -> {}, word -> "heard " + word)) {
      assertThat(get(http, monitor, OperatorsWord.PATH)).startsWith("403");
      PrivateFiles.write(key, earlier);
      assertThat(OperatorsWord.tell(config, "begin")).isEmpty();
    }
  }

  @Test
  void everyProblemShowsInReadinessStatusAndMetrics(@TempDir Path folder) throws Exception {
    ProcessConfig config = keeper("one", folder);
    Problem waiting = Problem.waitingFor("keepers", "its peers");
    Problem warning = Problem.warning("disk_low", "has little room");
    problems.raise(waiting);
    problems.watch(() -> warning);
    assertThat(Monitor.ask(config)).isEmpty();
    try (HttpClient http = HttpClient.newHttpClient();
        Monitor monitor =
            Monitor.start(
                config, problems, scrape -> scrape.counter("syncs", "Syncs", 7, "node", "a\"b"))) {
      assertThat(get(http, monitor, "/health")).isEqualTo("200 up\n");
      assertThat(get(http, monitor, "/ready")).isEqualTo("503 waits for its peers\n");
      assertThat(get(http, monitor, "/usage"))
          .matches("200 .*\"ready\":false.*\"cpuMs\":[1-9].*\"allTicks\":.*");
      assertThat(get(http, monitor, "/metrics"))
          .contains(
              "keelrow_ready 0.0",
              "keelrow_problem{cause=\"keepers\",kind=\"waiting\"} 1.0",
              "keelrow_problem{cause=\"disk_low\",kind=\"warning\"} 1.0",
              "keelrow_version{version=\"" + Version.CURRENT + "\"} 1.0",
              "keelrow_syncs_total{node=\"a\\\"b\"} 7.0");
      assertThat(Monitor.ask(config).orElseThrow().problems()).containsExactly(waiting, warning);
      assertThat(Monitor.ask(keeper("another", folder))).isEmpty();
      problems.clear("keepers");
      assertThat(get(http, monitor, "/ready")).isEqualTo("200 ready\n");
      assertThat(get(http, monitor, "/other")).startsWith("404");
    }
    assertThat(Monitor.ask(config)).isEmpty();
  }

  @Test
  void aConnectionPastTheLimitIsClosedAndThePortRecovers(@TempDir Path folder) throws Exception {
    ProcessConfig config = keeper("one", folder);
    try (Monitor monitor = Monitor.start(config, problems, _ -> {})) {
      List<Socket> held = new ArrayList<>();
      assertThat(isAnswered(monitor, "x".repeat(9000))).as("a long header").isFalse();
      while (isAnswered(monitor, "")) {
        assertThat(held.size()).isLessThan(4 * Monitor.MAX_CONNECTIONS);
        for (int i = 0; i < 32; i++) {
          held.add(new Socket(InetAddress.getLoopbackAddress(), monitor.port()));
        }
      }
      assertThat(held.size()).isGreaterThanOrEqualTo(Monitor.MAX_CONNECTIONS);
      for (Socket socket : held) {
        socket.close();
      }
      for (int tries = 0; tries < 200 && Monitor.ask(config).isEmpty(); tries++) {
        Thread.sleep(100);
      }
      assertThat(Monitor.ask(config)).isPresent();
    }
  }

  private static boolean isAnswered(Monitor monitor, String padding) {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), monitor.port())) {
      String request = "GET /health HTTP/1.1\r\nX-Padding: " + padding + "\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(US_ASCII));
      var reply = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
      return reply.lines().anyMatch("up"::equals);
    } catch (IOException | UncheckedIOException closed) {
      return false;
    }
  }

  private static String get(HttpClient http, Monitor monitor, String path) throws Exception {
    URI uri = URI.create("http://" + Address.loopback(monitor.port()) + path);
    var response = http.send(HttpRequest.newBuilder(uri).build(), BodyHandlers.ofString());
    return response.statusCode() + " " + response.body();
  }
}
