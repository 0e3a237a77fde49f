package org.keelrow.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;

/** The release runs under {@code nice}, with 1,024 descriptors and no temporary folder. */
@EnabledOnOs(OS.LINUX)
class HardenedHostTest extends OnAMachineTestBase {
  @TempDir Path release;

  @Test
  void aNodeServesAndOutlivesItsClients() throws Exception {
    Site site = Layout.write(TwoDesks.blueprint(ports, 1_000_000), folder);
    Home alice = site.home("alice");
    String unpack = "tar xzf '%s' --strip-components=1".formatted(System.getProperty("archive"));
    assertThat(shell(unpack, "tar").waitFor()).isZero();
    Process supervisor = shell("ulimit -n 1024; exec nice -n 1 ./keelrow run \"$0\"", "run");
    begin();
    awaitStatus(0, "ready");
    assertThat(shell("./keelrow status --dir \"$0\"", "status").waitFor()).isZero();

    ProcessHandle node = RunLock.process(site, alice).orElseThrow();
    Path facts = Path.of("/proc/" + node.pid());
    for (String library : List.of("amazonCorretto", "netty_tcnative", "rocksdbjni")) {
      assertThat(facts.resolve("maps")).content().contains("/lib/native/lib" + library);
    }
    int given = niceness(Path.of("/proc/" + supervisor.pid()));
    try (Stream<Path> threads = Files.list(facts.resolve("task"))) {
      assertThat(threads.map(HardenedHostTest::niceness)).allMatch(each -> each >= given);
    }

    leakedConnectionsShutNobodyOut(alice);
    assertThat(node.isAlive()).isTrue();
    eventsAreFollowedAcrossARestart();
  }

  private void leakedConnectionsShutNobodyOut(Home node) throws Exception {
    URI monitor = URI.create(Files.readString(node.data().resolve("monitor.url")));
    URI api = node.api().uri();
    String token = "Authorization: Bearer " + node.operatorToken() + "\r\n";
    List<Socket> leaked = new ArrayList<>();
    try {
      for (int i = 0; i < 450; i++) {
        leaked.add(get(api, "/metrics", token));
        leaked.add(get(api, "/health", ""));
        leaked.add(get(monitor, "/health", ""));
      }
      keelrow("channel withdraw bob 5 --as alice").done();
      awaitStatus(0, "ready");
    } finally {
      for (Socket socket : leaked) {
        socket.close();
      }
    }
  }

  private void eventsAreFollowedAcrossARestart() throws Exception {
    Path shown = release.resolve("events.log");
    Process follower = shell("exec ./keelrow events --follow --as alice --dir \"$0\"", "events");
    try {
      keelrow("transfer alice 11.11 --as bob").done();
      await("the first transfer", () -> Files.readString(shown).contains("$11.11"));
      keelrow("restart alice").done();
      assertThat(follower.isAlive()).as(Files.readString(shown)).isTrue();
      keelrow("transfer alice 22.22 --as bob").done();
      await("the second transfer", () -> Files.readString(shown).contains("$22.22"));
      assertThat(shown).content().containsOnlyOnce("+$11.11");
    } finally {
      follower.destroy();
    }
  }

  private static Socket get(URI server, String path, String header) throws IOException {
    Socket socket = new Socket(server.getHost(), server.getPort());
    socket.setSoTimeout((int) PATIENCE.toMillis());
    String request = "GET " + path + " HTTP/1.1\r\nHost: node\r\n" + header + "\r\n";
    socket.getOutputStream().write(request.getBytes(US_ASCII));
    assertThat(socket.getInputStream().readNBytes(12)).asString(US_ASCII).endsWith("200");
    return socket;
  }

  private static int niceness(Path task) {
    try {
      String stat = Files.readString(task.resolve("stat"));
      return Integer.parseInt(stat.substring(stat.lastIndexOf(')')).split(" ", -1)[17]);
    } catch (IOException ended) {
      return Integer.MAX_VALUE;
    }
  }

  /** In the script, $0 is the machine's folder. */
  private Process shell(String script, String log) throws IOException {
    var builder = new ProcessBuilder("bash", "-c", script, folder.toString());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("JAVA_TOOL_OPTIONS", "-Djava.io.tmpdir=/dev/null/none");
    builder.redirectErrorStream(true).redirectOutput(release.resolve(log + ".log").toFile());
    return builder.directory(release.toFile()).start();
  }
}
