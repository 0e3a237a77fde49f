package org.keelrow.deploy;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProbesTest {
  @Test
  void aRequestThatIsNeverFinishedHoldsUpNoOther(@TempDir Path folder) throws Exception {
    Site site = new Site(folder);
    Files.createFile(site.genesisFile());
    int port;
    try (ServerSocket free = new ServerSocket(0)) {
      port = free.getLocalPort();
    }
    try (var _ = new Probes(site, port);
        Socket unfinished = new Socket(InetAddress.getLoopbackAddress(), port);
        Socket next = new Socket(InetAddress.getLoopbackAddress(), port)) {
      ask(unfinished, "Content-Length: 5\r\n");
      Thread.sleep(500);
      ask(next, "");
      next.setSoTimeout(30_000);
      assertThat(next.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");
    }
  }

  private static void ask(Socket probes, String header) throws IOException {
    probes
        .getOutputStream()
        .write(("GET /ready HTTP/1.1\r\n" + header + "\r\n").getBytes(US_ASCII));
  }
}
