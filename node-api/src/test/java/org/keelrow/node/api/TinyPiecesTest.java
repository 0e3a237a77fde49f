package org.keelrow.node.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.RequestBatch;

/** Bodies that come a byte at a time, under a valid token, to a node with a heap of 384 MB. */
@Timeout(value = 100, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TinyPiecesTest extends ScriptedApiTestBase {
  private static final String CALLS = "/keelrow.v1.Keelrow/";
  private static final String HTTP2 = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0";
  private static final String TAKES_THE_WINDOW = "\0\0\0\4\1\0\0\0\0";
  private static final String CHUNK = "1\r\n \r\n";

  /** A stream is held only while a command of its own waits. */
  private static final String UNANSWERED = messageOf(mark("").setWaitMs(600_000).build());

  private final List<Socket> sockets = new ArrayList<>();

  @Override
  ApiLimits limits() {
    // No ping or time limit may end what the tests expect a bound to end.
    Duration never = Duration.ofHours(1);
    return new ApiLimits(384 << 20, 20, 20, 100, Duration.ofSeconds(119), never, never);
  }

  @AfterEach
  void hangUp() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void aBodyThatIsBeingGatheredPaysForEachPiece() throws Exception {
    String token = token("alice", Role.TRADING).getSecret();
    Socket upload = connect(http1("ImportBlotter", "application/json", token));
    // It stays far below the share in bytes, and ends, so that there is an answer either way.
    Thread.startVirtualThread(() -> sendWhileOpen(upload, CHUNK.repeat(500_000) + "0\r\n\r\n"));
    assertThat(upload.getInputStream().readNBytes(12)).asString(ISO_8859_1).endsWith("429");
  }

  @Test
  void framesThatAHeldStreamHasNotReadCloseTheirConnection() throws Exception {
    String headers =
        field(":method", "POST")
            + field(":scheme", "http")
            + field(":path", CALLS + "ExecuteStream")
            + field(":authority", "node")
            + field("content-type", "application/grpc")
            + field("authorization", "Bearer " + tokenWhoseStreamsAreHeld());
    Socket held =
        connect(HTTP2 + TAKES_THE_WINDOW + frame(1, 4, headers) + frame(0, 0, UNANSWERED));
    sendWhileOpen(held, frame(0, 0, " ").repeat(500_000));
    awaitClosed(held);
    assertThat(http("/health", "", null).statusCode()).isEqualTo(200);
  }

  /** HTTP/1.1 stops reading at 128 KiB, so it takes several streams to fill the budget. */
  @Test
  void soDoChunks() throws Exception {
    String token = tokenWhoseStreamsAreHeld();
    var closed = new CountDownLatch(1);
    for (int i = 0; i < 4; i++) {
      Socket held =
          connect(
              http1("ExecuteStream", "application/grpc", token)
                  + "%x\r\n%s\r\n".formatted(UNANSWERED.length(), UNANSWERED));
      Thread.startVirtualThread(
          () -> {
            sendWhileOpen(held, CHUNK.repeat(130_000));
            awaitClosed(held);
            closed.countDown();
          });
    }
    closed.await();
  }

  @Test
  void piecesThatAreTakenCostNothingAfterwards() throws Exception {
    String request =
        http1("GetNode", "application/json", host.operatorToken())
            + "2\r\n{}\r\n"
            + CHUNK.repeat(10_000)
            + "0\r\n\r\n";
    Socket client = connect("");
    var answers = new Scanner(client.getInputStream(), ISO_8859_1);
    for (int i = 0; i < 50; i++) {
      send(client, request);
      assertThat(answers.findWithinHorizon("HTTP/1.1 \\d{3}", 0)).endsWith("200");
    }
  }

  private String tokenWhoseStreamsAreHeld() {
    host.script = _ -> null;
    String token = token("alice", Role.ADMIN).getSecret();
    Request.Builder large = Request.newBuilder().setRequestId("r").setWaitMs(1);
    for (int i = 0; i < 5000; i++) {
      large
          .getPostFixingsBuilder()
          .addValuesBuilder()
          .setIndex("i-" + i)
          .setDate("2020-01-06")
          .setValue(0);
    }
    var calls = client(token).calls();
    // Commands that get no reply use up over half of its share of 24 MiB.
    for (int taken = 0; taken <= (13 << 20) / (4 * large.build().getSerializedSize()); ) {
      ErrorCode code = calls.execute(large.setRequestId("large " + taken).build()).getCode();
      // The audit trail refuses them until it has saved the earlier ones.
      assertThat(code).isIn(ErrorCode.NO_ERROR, ErrorCode.OVERLOADED);
      taken += code == ErrorCode.NO_ERROR ? 1 : 0;
    }
    return token;
  }

  private static String messageOf(Request request) {
    byte[] batch = RequestBatch.newBuilder().addRequests(request).build().toByteArray();
    var message = ByteBuffer.allocate(5 + batch.length).put((byte) 0).putInt(batch.length);
    return new String(message.put(batch).array(), ISO_8859_1);
  }

  private static String http1(String call, String type, String token) {
    return "POST %s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Type: %s\r\nTransfer-Encoding: chunked\r\n\r\n"
        .formatted(CALLS + call, token, type);
  }

  private static String field(String name, String value) {
    return "\0" + (char) name.length() + name + (char) value.length() + value;
  }

  private static String frame(int type, int flags, String payload) {
    var head = ByteBuffer.allocate(9).putInt(payload.length() << 8 | type).put((byte) flags);
    return new String(head.putInt(1).array(), ISO_8859_1) + payload;
  }

  private Socket connect(String opening) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port());
    sockets.add(socket);
    send(socket, opening);
    return socket;
  }

  private static void send(Socket socket, String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(ISO_8859_1));
  }

  private static void sendWhileOpen(Socket socket, String text) {
    try {
      send(socket, text);
    } catch (IOException closed) {
      // Its answer, or the lack of one, is what counts.
    }
  }

  private static void awaitClosed(Socket socket) {
    try {
      var _ = socket.getInputStream().readAllBytes();
    } catch (IOException reset) {
      // A connection that is closed with unread input is reset.
    }
  }
}
