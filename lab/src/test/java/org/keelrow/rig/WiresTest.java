package org.keelrow.rig;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.OptionalDouble;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.keelrow.net.Address;

class WiresTest {
  private static final Duration ROUND_TRIP = Duration.ofMillis(60);

  private final Wires wires = new Wires(ROUND_TRIP, true);
  private final ServerSocket listener = new ServerSocket(0, 5, InetAddress.getLoopbackAddress());
  private final Address far = Address.loopback(listener.getLocalPort());

  WiresTest() throws IOException {}

  @AfterEach
  void close() throws IOException {
    wires.close();
    listener.close();
  }

  private Socket connect() throws IOException {
    Address proxy = requireNonNull(wires.proxyFor("near", Address.loopback(0)));
    Socket socket = new Socket(new Proxy(Proxy.Type.SOCKS, proxy.resolve()));
    socket.connect(far.resolve());
    return socket;
  }

  @Test
  void delaysBothWaysAndPassesTheEndOn() throws IOException {
    wires.proxyFor("far", far);
    try (Socket near = connect()) {
      long started = System.nanoTime();
      near.getOutputStream().write(7);
      try (Socket accepted = listener.accept()) {
        accepted.getOutputStream().write(accepted.getInputStream().read() + 1);
      }

      assertThat(near.getInputStream().readAllBytes()).containsExactly(8);
      assertThat(Duration.ofNanos(System.nanoTime() - started)).isGreaterThanOrEqualTo(ROUND_TRIP);
    }
  }

  @Test
  void aCutHoldsWhatIsSentUntilItEnds() throws IOException {
    wires.proxyFor("far", far);
    try (Socket near = connect();
        Socket accepted = listener.accept()) {
      wires.setIsolated("far", true);
      near.getOutputStream().write(7);
      accepted.setSoTimeout(200);
      assertThatThrownBy(() -> accepted.getInputStream().read())
          .isInstanceOf(SocketTimeoutException.class);

      wires.setIsolated("far", false);
      accepted.setSoTimeout(0);
      assertThat(accepted.getInputStream().read()).isEqualTo(7);
    }
  }

  @Test
  void aSiteThatIsCutOffReachesOnlyItself() throws IOException {
    wires.proxyFor("far", far);
    try (Socket within = connect();
        Socket sameSite = listener.accept()) {
      wires.place("far", 1);
      try (Socket across = connect();
          Socket otherSite = listener.accept()) {
        wires.setConfined("near", true);
        within.getOutputStream().write(7);
        across.getOutputStream().write(7);

        assertThat(sameSite.getInputStream().read()).isEqualTo(7);
        otherSite.setSoTimeout(200);
        assertThatThrownBy(() -> otherSite.getInputStream().read())
            .isInstanceOf(SocketTimeoutException.class);
      }
    }
  }

  @Test
  void aSlowLineCarriesWhatReplicasSendAtItsRateOverAllConnections() throws IOException {
    wires.proxyFor("far", far);
    wires.noteReplica("far");
    wires.lineOf("near").setRate(OptionalDouble.of(0.4));
    byte[] sent = new byte[25_000];
    new Random(1).nextBytes(sent);
    try (Socket first = connect();
        Socket firstFar = listener.accept();
        Socket second = connect();
        Socket secondFar = listener.accept()) {
      long started = System.nanoTime();
      firstFar.getOutputStream().write(sent);
      secondFar.getOutputStream().write(sent);
      assertThat(first.getInputStream().readNBytes(sent.length)).isEqualTo(sent);
      assertThat(second.getInputStream().readNBytes(sent.length)).isEqualTo(sent);
      assertThat(Duration.ofNanos(System.nanoTime() - started))
          .isGreaterThan(Duration.ofSeconds(1));
    }
  }

  @Test
  void reachesOnlyTheNetworksOwnProcesses() {
    assertThatThrownBy(this::connect).hasMessageContaining("not allowed");
  }
}
