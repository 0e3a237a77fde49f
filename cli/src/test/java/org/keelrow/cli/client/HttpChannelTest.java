package org.keelrow.cli.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.net.URI;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.keelrow.api.Errors;
import org.keelrow.api.v1.ErrorCode;

class HttpChannelTest {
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
