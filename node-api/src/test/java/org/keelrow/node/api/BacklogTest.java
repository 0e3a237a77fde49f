package org.keelrow.node.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What the HTTP libraries answer by themselves, to a connection with no token. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BacklogTest extends ScriptedApiTestBase {
  private static final String SETTINGS = "\0\0\0\4\0\0\0\0\0";
  private static final String HTTP2 = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + SETTINGS;
  private static final String PING = "\0\0\10\6" + "\0".repeat(13);
  private static final String OPTIONS = "OPTIONS * HTTP/1.1\r\nHost: node\r\n\r\n";

  @Override
  ApiLimits limits() {
    ApiLimits usual = ApiLimits.DEFAULT;
    return new ApiLimits(
        384 << 20, 20, 20, 100, usual.pingGap(), usual.certificateGap(), usual.requestLimit());
  }

  @Test
  void unreadAnswersToPingsCloseTheirConnection() throws Exception {
    assertClosed(HTTP2, PING, 3000);
  }

  @Test
  void unreadAnswersToOptionsCloseTheirConnection() throws Exception {
    assertClosed("", OPTIONS, 1000);
  }

  @Test
  void answersThatAreReadCostNothing() throws Exception {
    try (Socket client = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      var answers =
          new BufferedReader(new InputStreamReader(client.getInputStream(), ISO_8859_1))
              .lines()
              .filter(line -> line.startsWith("HTTP/"))
              .iterator();
      for (int round = 0; round < 100; round++) {
        client.getOutputStream().write(OPTIONS.repeat(100).getBytes(ISO_8859_1));
        for (int i = 0; i < 100; i++) {
          assertThat(answers.next()).contains("200");
        }
      }
    }
  }

  private void assertClosed(String opening, String one, int thousands) throws Exception {
    try (Socket unread = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      send(unread, opening, 1);
      assertThatIOException().isThrownBy(() -> send(unread, one.repeat(1000), thousands));
    }
    assertThat(http("/health", "", null).statusCode()).isEqualTo(200);
  }

  private static void send(Socket socket, String text, int times) throws IOException {
    for (int i = 0; i < times; i++) {
      socket.getOutputStream().write(text.getBytes(ISO_8859_1));
    }
  }
}
