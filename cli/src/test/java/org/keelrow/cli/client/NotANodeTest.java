package org.keelrow.cli.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.NodeQuery;

class NotANodeTest {
  @ParameterizedTest
  @ValueSource(strings = {"", "text/html", "text/plain; charset=utf-8"})
  void aProxysOwn200IsNoAnswer(String type) throws Exception {
    var proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext(
        "/",
        call -> {
          if (!type.isEmpty()) {
            call.getResponseHeaders().set("Content-Type", type);
          }
          call.sendResponseHeaders(200, -1);
          call.close();
        });
    proxy.start();
    try {
      URI address = URI.create("http://127.0.0.1:" + proxy.getAddress().getPort());
      var channel = new HttpChannel(address, "token", null);
      assertThatThrownBy(
              () -> new KeelrowClient(channel).calls().getNode(NodeQuery.getDefaultInstance()))
          .hasMessageContainingAll("UNREACHABLE", "not as a node does");
      assertThatThrownBy(() -> channel.get("/statement.csv", InputStream::readAllBytes))
          .hasMessageContainingAll("UNREACHABLE", "not as a node does");
    } finally {
      proxy.stop(0);
    }
  }
}
