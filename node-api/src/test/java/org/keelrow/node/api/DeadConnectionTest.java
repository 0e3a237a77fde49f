package org.keelrow.node.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.linecorp.armeria.client.ClientFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.api.CommandStream;
import org.keelrow.api.KeelrowClient;

class DeadConnectionTest extends ScriptedApiTestBase {
  @Test
  void aBusyStreamWhoseCommandsAllWaitIsKept() throws Exception {
    host.script = _ -> null;
    var heard = new Collector();
    try (ClientFactory quick = KeelrowClient.connections().pingIntervalMillis(3000).build()) {
      CommandStream stream =
          new KeelrowClient(address(), host.operatorToken(), quick).stream(heard);
      for (int sent = 0; sent < 80; sent++) {
        stream.send(List.of(mark("bob").setWaitMs(600_000).build()));
        Thread.sleep(100);
      }
      assertThat(heard.end).isNotDone();
    }
  }

  @Test
  void aClientThatGoesOnSendingNoticesThatNothingComesBack() throws Exception {
    var heard = new Collector();
    try (ServerSocket node = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        ClientFactory quick = KeelrowClient.connections().pingIntervalMillis(3000).build()) {
      URI address = URI.create("http://127.0.0.1:" + node.getLocalPort());
      CommandStream stream = new KeelrowClient(address, "token", quick).stream(heard);
      try (Socket silent = node.accept()) {
        silent.getOutputStream().write("\0\0\0\4\0\0\0\0\0".getBytes(US_ASCII));
        for (int sent = 0; sent < 80 && !heard.end.isDone(); sent++) {
          stream.send(List.of(mark("").build()));
          Thread.sleep(100);
        }
        assertThat(heard.end).isDone();
      }
    }
  }
}
