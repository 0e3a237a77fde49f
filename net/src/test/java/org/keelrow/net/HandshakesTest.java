package org.keelrow.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(300)
@EnabledOnOs(value = OS.LINUX, disabledReason = "the stranger needs a loopback address of its own")
class HandshakesTest {
  /** No connection is given up as silent, however long the test takes. */
  private static final Duration NEVER = Duration.ofHours(1);

  private final List<Socket> held = new ArrayList<>();

  @Test
  void anAddressGetsNoHandshakeBeyondItsConnectionsAndAnotherIsStillServed() throws Exception {
    AtomicInteger handshakes = new AtomicInteger();
    BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
    SSLSocketFactory tls = StrangersTest.tls();
    try (Transport server = new Transport(Identity.generate(), null, 1, NEVER);
        Transport honest = new Transport(Identity.generate(), null, 1, NEVER)) {
      Endpoint endpoint =
          server
              .listen(
                  Address.loopback(0),
                  _ -> handshakes.incrementAndGet() > 0,
                  (_, frame) -> frames.add(frame))
              .endpoint();
      for (int i = 0; i < 256; i++) {
        var socket = dial(tls, endpoint);
        socket.getOutputStream().write(Greeting.own().bytes());
        assertThat(socket.getInputStream().read()).as("a greeting").isEqualTo('K');
      }
      for (int i = 0; i < 100; i++) {
        assertThatThrownBy(dial(tls, endpoint)::startHandshake).isInstanceOf(IOException.class);
      }
      assertThat(handshakes).hasValue(256);

      honest.connectOnDemand(endpoint, (_, _) -> {}).send(new byte[] {1});
      assertThat(frames.poll(60, SECONDS)).containsExactly(1);
    } finally {
      for (Socket socket : held) {
        socket.close();
      }
    }
  }

  private SSLSocket dial(SSLSocketFactory tls, Endpoint endpoint) throws IOException {
    Address to = endpoint.address();
    Socket plain = new Socket(to.host(), to.port(), InetAddress.getByName("127.0.0.2"), 0);
    plain.setTcpNoDelay(true);
    held.add(plain);
    return (SSLSocket) tls.createSocket(plain, "", 0, true);
  }
}
