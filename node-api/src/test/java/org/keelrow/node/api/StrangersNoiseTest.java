package org.keelrow.node.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.net.Address;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig;

/** A node keeps two files of log, so a stranger who could add lines could push out the others. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StrangersNoiseTest {
  private static final String PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
  private static final String HTTP2 = PREFACE + "\0\0\0\4\0\0\0\0\0";
  private static final String GET = "GET /health HTTP/1.1\r\nHost: node\r\n";
  private static final String UPGRADE = "Connection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\n";

  /** Each breaks TLS, HTTP/1.1 or HTTP/2 in another way. */
  private static final List<String> NONSENSE =
      List.of(
          "\26\3\1\0\6\1\0\0\2\3\3",
          "\25\3\3\0\2\2\50",
          "\26\3\1\177\0\1\177\377\377" + "x".repeat(20_000),
          "nonsense\r\n\r\n",
          "GET /%zz HTTP/1.1\r\nHost: node\r\n\r\n",
          "GET / HTTP/1.1\r\nHost: [:\r\n\r\n",
          "GET /console/%00 HTTP/1.1\r\nHost: node\r\nIf-Modified-Since: x\r\n\r\n",
          GET + "Content-Type: ;;\r\nAccept: ;;\r\n\r\n",
          "GET /console/main.js HTTP/1.1\r\nHost: node\r\n\r\n".repeat(1000),
          GET + "Long: " + "x".repeat(20_000) + "\r\n\r\n",
          GET + "Transfer-Encoding: chunked\r\n\r\nzz\r\n",
          GET + "Content-Length: 99999999999\r\n\r\n",
          GET + UPGRADE + "HTTP2-Settings: !\r\n\r\n",
          GET + UPGRADE + "HTTP2-Settings: AAMAAABk\r\n\r\nnonsense",
          PREFACE + "nonsense, and no settings",
          HTTP2 + "\0\0\1\0\0\0\0\0\7x",
          HTTP2 + "\0\0\1\1\5\0\0\0\1\377",
          HTTP2 + "\0\0\1\1\5\0\0\0\1\202",
          HTTP2 + "\0\0\10\7\0\0\0\0\0\0\0\0\0\0\0\0\1");

  @TempDir Path folder;

  @Test
  void nonsenseAtAPlainPortAddsNothingToTheLog() throws Exception {
    assertThat(loggedAt(null)).isEmpty();
  }

  @Test
  void norDoFailedHandshakes() throws Exception {
    var files = new ProcessConfig.ApiTls(folder.resolve("api.crt"), folder.resolve("api.pem"));
    Identity identity = Identity.generate("localhost");
    identity.write(files.key());
    Files.writeString(files.certificate(), identity.certificatePem());
    assertThat(loggedAt(files)).isEmpty();
  }

  /** The lines that name a connection to this server. */
  private List<String> loggedAt(ProcessConfig.@Nullable ApiTls tls) throws IOException {
    PrintStream usual = System.err;
    var log = new ByteArrayOutputStream();
    try (ApiServer server = ApiServer.start(new ScriptedHost(folder, Address.loopback(0), tls))) {
      System.setErr(new PrintStream(log, true, UTF_8));
      for (String nonsense : NONSENSE) {
        send(nonsense, server.port());
      }
      String itsEnd = "L:/127.0.0.1:" + server.port();
      return log.toString(UTF_8).lines().filter(line -> line.contains(itsEnd)).toList();
    } finally {
      System.setErr(usual);
    }
  }

  private static void send(String nonsense, int port) throws IOException {
    try (Socket stranger = new Socket(InetAddress.getLoopbackAddress(), port)) {
      try {
        stranger.getOutputStream().write(nonsense.getBytes(ISO_8859_1));
        stranger.shutdownOutput();
        var _ = stranger.getInputStream().readAllBytes();
      } catch (IOException reset) {
        // The node need not read to the end.
      }
    }
  }
}
