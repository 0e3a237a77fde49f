package org.keelrow.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.keelrow.api.v1.BlotterUpload;
import org.keelrow.protocol.command.Reply;

/** The limit on a request's time, which is here 2 s, cuts off no import that makes progress. */
@Timeout(120)
class SlowUploadsTest extends ScriptedApiTestBase {
  private static final BlotterUpload UPLOAD =
      BlotterUpload.newBuilder()
          .setParty("alice")
          .setCsv(
              ByteString.copyFromUtf8(
                  "trade_id,counterparty,side,index,month,lots,unit,price,own_collateral,their_collateral"))
          .build();

  @Override
  ApiLimits limits() {
    Duration gap = Duration.ofSeconds(15);
    return new ApiLimits(1L << 30, 100, 100, 1000, gap, gap, Duration.ofSeconds(2));
  }

  @Test
  void aFileMayTakeLongerToArrive() throws Exception {
    assertThat(answerTo(UPLOAD.getSerializedSize())).startsWith("HTTP/1.1 200");
  }

  @Test
  void oneThatStopsArrivingIsToldSo() throws Exception {
    assertThat(answerTo(3)).contains("the node's time limit");
  }

  @Test
  void anImportMayTakeLongerToSave() {
    host.script =
        _ -> {
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2500));
          return Reply.Done.with(1);
        };
    assertThat(operator.calls().importBlotter(UPLOAD).getSaved()).isTrue();
  }

  private String answerTo(int bytesSent) throws Exception {
    byte[] body = UPLOAD.toByteArray();
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      OutputStream out = socket.getOutputStream();
      String head =
          String.join(
              "\r\n",
              "POST /keelrow.v1.Keelrow/ImportBlotter HTTP/1.1",
              "Host: localhost",
              "Connection: close",
              "Content-Type: application/protobuf",
              "Content-Length: " + body.length,
              "Authorization: Bearer " + host.operatorToken(),
              "\r\n");
      out.write(head.getBytes(UTF_8));
      for (int at = 0; at < bytesSent; at++) {
        out.write(body[at]);
        Thread.sleep(30);
      }
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
