package org.keelrow.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.grpc.CallOptions;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.api.Errors;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.KeelrowGrpc;
import org.keelrow.api.v1.NodeQuery;

class HttpChannelTest {
  @ParameterizedTest
  @ValueSource(strings = {"{\"message\": \"Bad Gateway\"}", "<html>"})
  void anErrorThatIsNotANodesIsGivenByItsStatus(String body) throws IOException {
    var gateway = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    gateway.createContext(
        "/",
        call -> {
          call.getResponseHeaders().set("Content-Type", "application/json");
          call.sendResponseHeaders(502, body.length());
          call.getResponseBody().write(body.getBytes(UTF_8));
          call.close();
        });
    gateway.start();
    try {
      String authority = "127.0.0.1:" + gateway.getAddress().getPort();
      HttpChannel channel = new HttpChannel(URI.create("http://" + authority), "token", null);
      assertThatThrownBy(() -> channel.get("/statement.csv", InputStream::readAllBytes))
          .hasMessageContaining(authority + " answered with HTTP 502");
    } finally {
      gateway.stop(0);
    }
  }

  /** The JVM's settings for proxies, such as http.proxyHost, all act through this selector. */
  @Test
  void neitherClientAsksTheJvmForAProxy() throws IOException {
    List<URI> asked = new CopyOnWriteArrayList<>();
    ProxySelector usual = ProxySelector.getDefault();
    ProxySelector.setDefault(
        new ProxySelector() {
          @Override
          public List<Proxy> select(URI uri) {
            asked.add(uri);
            return usual.select(uri);
          }

          @Override
          public void connectFailed(URI uri, SocketAddress proxy, IOException failure) {}
        });
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.start();
    URI node = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (var connections = KeelrowClient.connections().build()) {
      for (KeelrowClient client :
          List.of(
              new KeelrowClient(new HttpChannel(node, "token", null)),
              new KeelrowClient(node, "token", connections))) {
        assertThatThrownBy(() -> client.calls().getNode(NodeQuery.getDefaultInstance()))
            .isInstanceOf(StatusRuntimeException.class);
      }
    } finally {
      ProxySelector.setDefault(usual);
      server.stop(0);
    }
    assertThat(asked).noneMatch(uri -> uri.getPort() == node.getPort());
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "https"})
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aCallThatIsCancelledEndsThoughItsNodeIsSilent(String scheme) throws IOException {
    try (ServerSocket frozen = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      URI node = URI.create(scheme + "://127.0.0.1:" + frozen.getLocalPort());
      var call =
          new HttpChannel(node, "token", null)
              .newCall(
                  KeelrowGrpc.getGetNodeMethod(),
                  CallOptions.DEFAULT.withDeadlineAfter(1, TimeUnit.HOURS));
      var sent = CompletableFuture.runAsync(() -> call.sendMessage(NodeQuery.getDefaultInstance()));
      try (Socket accepted = frozen.accept()) {
        assertThat(accepted.getInputStream().read()).as("its first byte").isPositive();

        call.cancel("its standby has taken over", null);

        assertThatThrownBy(sent::join).hasMessageContaining("UNREACHABLE");
      }
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aStatementFromASilentNodeEnds() throws IOException {
    // The system accepts the connection and nobody answers it, as with a paused process.
    try (ServerSocket paused = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      URI node = URI.create("http://127.0.0.1:" + paused.getLocalPort());
      HttpChannel channel = new HttpChannel(node, "token", null, 200);
      assertThatThrownBy(() -> channel.get("/statement.csv", InputStream::readAllBytes))
          .isInstanceOf(StatusRuntimeException.class)
          .hasCauseInstanceOf(SocketTimeoutException.class)
          .extracting(Errors::codeOf)
          .isEqualTo(ErrorCode.UNREACHABLE);
    }
  }
}
