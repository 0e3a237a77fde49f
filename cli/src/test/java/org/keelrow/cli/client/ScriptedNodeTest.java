package org.keelrow.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.keelrow.api.Errors;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.NodeStatus;
import org.keelrow.api.v1.PartyQuery;

/** What the command line concludes from a node's answers. Any other call gets a bare 404. */
class ScriptedNodeTest {
  private static final String CALLS = "/keelrow.v1.Keelrow/";
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final HttpServer node;
  private final KeelrowClient client;

  ScriptedNodeTest() throws IOException {
    node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.start();
    URI address = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
    client = new KeelrowClient(new HttpChannel(address, "token", null));
  }

  @AfterEach
  void stop() {
    node.stop(0);
  }

  @Test
  void a404MeansAnEarlierReleaseOnlyIfANodeAnswersThere() {
    assertThatThrownBy(() -> client.calls().getSummary(PartyQuery.getDefaultInstance()))
        .hasMessageContainingAll("UNREACHABLE", "not as a node does");

    states(status(2, 0));

    assertThatThrownBy(() -> client.calls().getSummary(PartyQuery.getDefaultInstance()))
        .hasMessageContainingAll("INVALID", "earlier release", "GetSummary");
  }

  @Test
  void aSlowSwitchoverSucceedsOnceTheOtherCopyHasALaterEpoch() {
    leavesTheSwitchoverOpen();
    states(status(2, 0), status(0, 0), status(0, 2), status(0, 3));

    assertThat(SwitchoverCommand.switchOver(client, PATIENCE).getEpoch()).isEqualTo(2);
  }

  @Test
  void andFailsIfTheSameCopyServesAgain() {
    leavesTheSwitchoverOpen();
    states(status(2, 0), status(0, 2), status(3, 0));

    assertThatThrownBy(() -> SwitchoverCommand.switchOver(client, PATIENCE))
        .hasMessageContaining("hub serves again");
  }

  private void leavesTheSwitchoverOpen() {
    String error = "{\"code\":\"NOT_READY\",\"detail\":\"not yet" + Errors.UNDECIDED + "\"}";
    node.createContext(
        CALLS + "SwitchOver", call -> send(call, 503, "application/json", error.getBytes(UTF_8)));
  }

  private void states(NodeStatus... inTurn) {
    List<NodeStatus> all = List.of(inTurn);
    var asked = new AtomicInteger();
    node.createContext(
        CALLS + "GetNode",
        call -> {
          NodeStatus next = all.get(Math.min(asked.getAndIncrement(), all.size() - 1));
          send(call, 200, "application/protobuf", next.toByteArray());
        });
  }

  private static NodeStatus status(long epoch, long others) {
    return NodeStatus.newBuilder().setName("hub").setEpoch(epoch).setOtherEpoch(others).build();
  }

  private static void send(HttpExchange call, int code, String type, byte[] body)
      throws IOException {
    try (call) {
      call.getRequestBody().readAllBytes();
      call.getResponseHeaders().set("Content-Type", type);
      call.sendResponseHeaders(code, body.length);
      call.getResponseBody().write(body);
    }
  }
}
