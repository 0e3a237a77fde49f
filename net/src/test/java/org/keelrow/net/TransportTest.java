package org.keelrow.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TransportTest {
  private static final Address ANY_PORT = Address.loopback(0);
  private static final Duration FAST_TICK = Duration.ofMillis(200);

  private final Transport server = new Transport(Identity.generate(), null, 1);
  private final Transport client = new Transport(Identity.generate(), null, 1);
  private final Recorder atServer = new Recorder();
  private final Recorder atClient = new Recorder();

  private static class Recorder implements FrameHandler {
    final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
    final BlockingQueue<Connection> opened = new LinkedBlockingQueue<>();
    final BlockingQueue<Connection> closed = new LinkedBlockingQueue<>();
    final BlockingQueue<Connection> writable = new LinkedBlockingQueue<>();

    @Override
    public void onFrame(Connection connection, byte[] frame) {
      frames.add(frame);
    }

    @Override
    public void onOpen(Connection connection) {
      opened.add(connection);
    }

    @Override
    public void onClose(Connection connection) {
      closed.add(connection);
    }

    @Override
    public void onWritable(Connection connection) {
      writable.add(connection);
    }

    @Override
    public int maxFrameBytes(Fingerprint peer) {
      return 1 << 20;
    }
  }

  @AfterEach
  void close() {
    client.close();
    server.close();
  }

  private static <T> T next(BlockingQueue<T> queue) throws InterruptedException {
    return Objects.requireNonNull(queue.poll(30, SECONDS), "nothing came");
  }

  private Endpoint listen() {
    return server.listen(ANY_PORT, _ -> true, atServer).endpoint();
  }

  @Test
  void aFrameSentJustBeforeTheCloseIsWrittenThoughItsThreadIsBusy() throws Exception {
    var busy =
        new Recorder() {
          @Override
          public void onFrame(Connection connection, byte[] frame) {
            super.onFrame(connection, frame);
            new CompletableFuture<Boolean>().completeOnTimeout(true, 100, MILLISECONDS).join();
          }
        };
    client.connectOnDemand(listen(), busy).send(new byte[] {1});
    assertThat(next(atServer.frames)).containsExactly(1);
    next(atServer.opened).send(new byte[] {2});
    assertThat(next(busy.frames)).containsExactly(2);

    next(busy.opened).send(new byte[] {3});
    client.close();
    assertThat(next(atServer.frames)).containsExactly(3);
  }

  @Test
  void framesArriveInOrderAndEachEndKnowsTheOther() throws Exception {
    Link link = client.connectOnDemand(listen(), atClient);
    for (int i = 0; i < 5000; i++) {
      assertThat(link.send(ByteBuffer.allocate(4 + i % 500).putInt(i).array())).isTrue();
    }
    for (int i = 0; i < 5000; i++) {
      assertThat(ByteBuffer.wrap(next(atServer.frames)).getInt()).isEqualTo(i);
    }
    Connection accepted = next(atServer.opened);
    assertThat(accepted.peer()).isEqualTo(client.identity().fingerprint());
    accepted.send(new byte[0]);
    assertThat(next(atClient.frames)).isEmpty();
  }

  @Test
  void whatTheHandlerSendsOnOpeningGoesBeforeTheFramesThatWaited() throws Exception {
    Recorder greeter =
        new Recorder() {
          @Override
          public void onOpen(Connection connection) {
            connection.send(new byte[] {1});
          }
        };
    client.connectOnDemand(listen(), greeter).send(new byte[] {2});

    assertThat(next(atServer.frames)).containsExactly(1);
    assertThat(next(atServer.frames)).containsExactly(2);
  }

  @Test
  void oneAddressGetsOnlySoManyConnectionsAtATime() throws Exception {
    Endpoint endpoint = listen();
    Link first = client.connect(endpoint, atClient);
    next(atServer.opened);
    for (int i = 1; i < ConnectionLimit.PER_ADDRESS; i++) {
      client.connect(endpoint, atClient);
      next(atServer.opened);
    }
    try (Socket extra = new Socket(endpoint.address().host(), endpoint.address().port())) {
      extra.setSoTimeout(5000); // A silent connection that was let in would last longer.
      assertThat(extra.getInputStream().read()).isEqualTo(-1);
    }
    first.close();
    client.connect(endpoint, atClient);
    assertThat(next(atServer.opened).isOpen()).isTrue();
  }

  @Test
  void aStrangerIsNotLetIn() throws Exception {
    CountDownLatch refusals = new CountDownLatch(2);
    var listener =
        server.listen(
            ANY_PORT,
            _ -> {
              refusals.countDown();
              return false;
            },
            atServer);
    client.connect(listener.endpoint(), atClient).send(new byte[1]);
    assertThat(refusals.await(30, SECONDS)).isTrue();
    assertThat(atServer.opened).isEmpty();
    assertThat(atClient.opened).isEmpty();
  }

  @Test
  void nothingIsSentToAnImpostor() throws Exception {
    Endpoint real = listen();
    Endpoint other = new Endpoint(real.address(), Identity.generate().fingerprint());
    client.connectOnDemand(other, atClient).send(new byte[] {1});
    client.connectOnDemand(real, atClient).send(new byte[] {2});
    assertThat(next(atServer.frames)).containsExactly(2);
    assertThat(atServer.frames.poll(1, SECONDS)).isNull();
  }

  @Test
  void anOverlongFrameClosesTheConnectionAndTheLinkDialsAgain() throws Exception {
    Link link = client.connect(listen(), atClient);
    next(atClient.opened).send(new byte[(1 << 20) + 1]);
    next(atClient.closed);
    next(atClient.opened);
    link.send(new byte[] {7});
    assertThat(next(atServer.frames)).containsExactly(7);
  }

  @Test
  void aPausedReaderFillsTheSendersQueueAndNothingIsLost() throws Exception {
    client.connect(listen(), atClient);
    Connection accepted = next(atServer.opened);
    accepted.pauseReading();
    Connection dialed = next(atClient.opened);
    byte[] frame = new byte[1 << 20];
    int sent = 0;
    while (dialed.send(frame)) {
      assertThat(++sent).isLessThan(200);
    }
    assertThat(dialed.isWritable()).isFalse();
    accepted.resumeReading();
    for (int i = 0; i < sent; i++) {
      assertThat(next(atServer.frames)).hasSize(frame.length);
    }
    assertThat(next(atClient.writable)).isSameAs(dialed);
  }

  @Test
  void aFrozenPeerIsNoticed() throws Exception {
    CountDownLatch thaw = new CountDownLatch(1);
    Endpoint endpoint = listen();
    try (Transport impatient = new Transport(Identity.generate(), null, 1, FAST_TICK)) {
      impatient.connect(endpoint, atClient);
      Connection dialed = next(atClient.opened);
      server.scheduler().submit(() -> thaw.await(30, SECONDS));
      assertThat(next(atClient.closed)).isSameAs(dialed);
    } finally {
      thaw.countDown();
    }
  }

  @Test
  void aRestingPeerIsGivenUpOnlyWhenFramesGoUnanswered() throws Exception {
    Recorder resting =
        new Recorder() {
          @Override
          public boolean mayRest(Fingerprint peer) {
            return true;
          }
        };
    CountDownLatch thaw = new CountDownLatch(1);
    Endpoint endpoint = listen();
    try (Transport impatient = new Transport(Identity.generate(), null, 1, FAST_TICK)) {
      impatient.connect(endpoint, resting);
      Connection dialed = next(resting.opened);
      server.scheduler().submit(() -> thaw.await(30, SECONDS));
      assertThat(resting.closed.poll(2, SECONDS)).isNull();
      dialed.send(new byte[1]);
      dialed.send(new byte[1]);
      assertThat(next(resting.closed)).isSameAs(dialed);
    } finally {
      thaw.countDown();
    }
  }

  @Test
  void outgoingConnectionsGoThroughTheProxy() throws Exception {
    Endpoint endpoint = listen();
    try (ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Transport proxied =
            new Transport(Identity.generate(), Address.loopback(proxy.getLocalPort()), 1)) {
      proxied.connectOnDemand(endpoint, atClient).send(new byte[] {9});
      try (Socket near = proxy.accept();
          Socket far = new Socket(InetAddress.getLoopbackAddress(), endpoint.address().port())) {
        DataInputStream in = new DataInputStream(near.getInputStream());
        in.skipNBytes(3);
        near.getOutputStream().write(new byte[] {5, 0});
        in.skipNBytes(8);
        assertThat(in.readUnsignedShort()).isEqualTo(endpoint.address().port());
        near.getOutputStream().write(new byte[] {5, 0, 0, 1, 0, 0, 0, 0, 0, 0});
        Thread.startVirtualThread(() -> pump(near, far));
        Thread.startVirtualThread(() -> pump(far, near));
        assertThat(next(atServer.frames)).containsExactly(9);
      }
    }
  }

  private static void pump(Socket from, Socket to) {
    try {
      from.getInputStream().transferTo(to.getOutputStream());
    } catch (IOException closed) {
      // The test has ended.
    }
  }
}
