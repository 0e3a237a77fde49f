package org.keelrow.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RelayTest {
  private static final byte[] SECRET = "the price is 12,500".getBytes(ISO_8859_1);

  private final List<Transport> transports = new ArrayList<>();

  private final class Relay implements FrameHandler {
    final RelayServer server = new RelayServer();
    final Queue<String> seen = new ConcurrentLinkedQueue<>();

    /** It may change a frame, and says whether to handle it. */
    volatile Predicate<byte[]> meddler = _ -> true;

    final Endpoint endpoint =
        transport(Identity.generate()).listen(Address.loopback(0), _ -> true, this).endpoint();

    @Override
    public void onFrame(Connection connection, byte[] frame) {
      seen.add(new String(frame, ISO_8859_1));
      if (meddler.test(frame)) {
        server.onFrame(connection, frame);
      }
    }

    @Override
    public void onClose(Connection connection) {
      server.onClose(connection);
    }
  }

  /** It listens nowhere. */
  private final class Member implements FrameHandler {
    final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
    final BlockingQueue<Connection> opened = new LinkedBlockingQueue<>();
    final BlockingQueue<Connection> closed = new LinkedBlockingQueue<>();
    final BlockingQueue<Boolean> failedDials = new LinkedBlockingQueue<>();
    final Transport transport;
    final RelayClient client;
    volatile boolean admits = true;

    Member() {
      this(Identity.generate());
    }

    Member(Identity identity) {
      transport = transport(identity);
      client = new RelayClient(transport, _ -> admits, this);
    }

    Fingerprint id() {
      return transport.identity().fingerprint();
    }

    Member attachedTo(long epoch, Relay... relays) throws InterruptedException {
      for (Relay relay : relays) {
        int before = relay.seen.size();
        client.attach(List.of(relay.endpoint), epoch);
        await(() -> relay.seen.size() > before);
      }
      return this;
    }

    Link linkTo(Member other, Relay... relays) {
      return linkTo(other, endpoints(relays));
    }

    Link linkTo(Member other, List<Endpoint> relays) {
      Endpoint nowhere = new Endpoint(Address.loopback(0), other.id());
      return client.connectOnDemand(nowhere, Duration.ZERO, () -> relays, this);
    }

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
    public boolean onDialFailed() {
      failedDials.add(true);
      return false;
    }
  }

  @AfterEach
  void close() {
    transports.parallelStream().forEach(Transport::close);
  }

  @Test
  void twoThatListenNowhereKnowEachOtherAndTheRelayReadsNothing() throws Exception {
    Relay relay = new Relay();
    Member alice = new Member();
    Member bob = new Member().attachedTo(1, relay);
    Link link = alice.linkTo(bob, relay);
    link.send(SECRET);
    assertThat(next(bob.frames)).isEqualTo(SECRET);
    Connection back = next(bob.opened);
    assertThat(back.peer()).isEqualTo(alice.id());
    assertThat(back.isRelayed()).isTrue();
    assertThat(relay.seen).noneMatch(frame -> frame.contains("price"));

    byte[] manyWindows = new byte[10 * RelayFrame.WINDOW_BYTES];
    new Random(1).nextBytes(manyWindows);
    back.send(manyWindows);
    for (int i = 0; i < 20_000; i++) {
      link.send(ByteBuffer.allocate(4 + i % 200).putInt(i).array());
    }

    assertThat(next(alice.frames)).isEqualTo(manyWindows);
    for (int i = 0; i < 20_000; i++) {
      assertThat(ByteBuffer.wrap(next(bob.frames)).getInt()).isEqualTo(i);
    }
  }

  @Test
  void aCallGetsPastRelaysThatAreDeadSilentOrLackTheCallee() throws Exception {
    Relay dead = new Relay();
    transports.getLast().close();
    Relay silent = new Relay();
    Relay good = new Relay();
    Member bob = new Member().attachedTo(1, silent, good);
    silent.meddler = _ -> false;

    new Member().linkTo(bob, dead, silent, new Relay(), good).send(SECRET);

    assertThat(next(bob.frames)).isEqualTo(SECRET);
  }

  @Test
  void bothEndsFindTheOneRelayThatWorksBehindAHundredThatCannotBeDialled() throws Exception {
    Address closed = new Relay().endpoint.address();
    transports.getLast().close();
    List<Endpoint> relays = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      byte[] name = ByteBuffer.allocate(Fingerprint.BYTES).putInt(i).array();
      relays.add(new Endpoint(closed, Fingerprint.of(name)));
    }
    Relay good = new Relay();
    relays.add(good.endpoint);
    Member bob = new Member();
    await(
        () -> {
          bob.client.attach(relays, 1);
          return good.server.load().attached() == 1;
        });

    new Member().linkTo(bob, relays).send(SECRET);

    assertThat(next(bob.frames)).isEqualTo(SECRET);
  }

  @Test
  void aCallForANodeThatIsOffEndsAfterEightRelaysThatAnswer() throws Exception {
    Relay[] relays = Stream.generate(Relay::new).limit(9).toArray(Relay[]::new);
    Member alice = new Member().attachedTo(1, relays);
    relays[8].seen.clear();

    alice.linkTo(new Member(), relays).send(SECRET);

    next(alice.failedDials);
    assertThat(relays[8].seen).isEmpty();
  }

  @Test
  void aRelayThatLetsTheHandshakeThroughAndNoMoreIsTriedLast() throws Exception {
    Relay sly = new Relay();
    Relay good = new Relay();
    Member alice = new Member();
    Member bob = new Member().attachedTo(1, sly);
    Link link = alice.linkTo(bob, sly, good);
    link.send(new byte[1]);
    next(bob.frames);
    bob.attachedTo(1, good);
    sly.meddler = _ -> false;
    next(alice.closed);
    sly.meddler = _ -> true;

    link.send(SECRET);

    assertThat(next(bob.frames)).isEqualTo(SECRET);
    assertThat(good.server.load().bytes()).isPositive();
  }

  @Test
  void mailForManyNodesThatAreDownCostsTheRelaysFewCalls() throws Exception {
    Relay relay = new Relay();
    Member alice = new Member();
    Member bob = new Member().attachedTo(1, relay);
    AtomicInteger calls = new AtomicInteger();
    relay.meddler =
        frame -> {
          calls.addAndGet(RelayFrame.kind(frame) == RelayFrame.CALL ? 1 : 0);
          return true;
        };
    Fingerprint absent = Identity.generate().fingerprint();
    for (int port = 1; port <= 100; port++) {
      Endpoint down = new Endpoint(Address.loopback(port), absent);
      alice.client.connectOnDemand(down, Duration.ZERO, () -> endpoints(relay), alice).send(SECRET);
    }

    alice.linkTo(bob, relay).send(SECRET);

    assertThat(next(bob.frames)).isEqualTo(SECRET);
    assertThat(calls).hasValueLessThan(20);
  }

  @Test
  void aChangedByteEndsTheTunnelAndDeliversNothing() throws Exception {
    Relay relay = new Relay();
    Member bob = new Member().attachedTo(1, relay);
    Link link = new Member().linkTo(bob, relay);
    link.send(new byte[1]);
    next(bob.frames);
    relay.meddler =
        frame -> {
          frame[frame.length - 1] ^= 1;
          return true;
        };

    link.send(SECRET);

    next(bob.closed);
    assertThat(bob.frames).isEmpty();
  }

  @Test
  void aRelayCanSwapNeitherEnd() throws Exception {
    Relay relay = new Relay();
    Member alice = new Member();
    Member bob = new Member().attachedTo(1, relay);
    Member mallory = new Member().attachedTo(1, relay);
    bob.admits = false;
    mallory.linkTo(bob, relay).send(SECRET);
    next(mallory.failedDials);

    relay.meddler =
        frame -> {
          if (RelayFrame.kind(frame) == RelayFrame.CALL) {
            ByteBuffer.wrap(frame).put(RelayFrame.HEADER_BYTES, mallory.id().bytes());
          }
          return true;
        };
    alice.linkTo(bob, relay).send(SECRET);
    next(alice.failedDials);

    assertThat(bob.opened).isEmpty();
    assertThat(mallory.opened).isEmpty();
  }

  @Test
  void itAttachesToTheNextRelayWhenOneOfItsThreeDies() throws Exception {
    Relay[] relays = Stream.generate(Relay::new).limit(5).toArray(Relay[]::new);
    Member bob = new Member();
    transports.getFirst().close();

    await(
        () -> {
          bob.client.attach(endpoints(relays), 1);
          return bob.client.attachments() == 3 && relays[3].server.load().attached() == 1;
        });

    assertThat(relays[4].seen).isEmpty();
  }

  @Test
  void callsGoToTheLaterOfTwoCopiesWhicheverAttachedLast() throws Exception {
    Relay relay = new Relay();
    Identity both = Identity.generate();
    Member alice = new Member();
    Member old = new Member(both).attachedTo(1, relay);
    Link link = alice.linkTo(old, relay);
    link.send(new byte[1]);
    next(old.frames);

    Member restored = new Member(both).attachedTo(2, relay);
    next(alice.closed);
    new Member(both).attachedTo(1, relay);
    link.send(SECRET);

    assertThat(next(restored.frames)).isEqualTo(SECRET);
  }

  @Test
  void aReaderThatPausesHoldsUpItsWriterAndNotTheRelay() throws Exception {
    Relay relay = new Relay();
    Member alice = new Member();
    Member bob = new Member().attachedTo(1, relay);
    Link link = alice.linkTo(bob, relay);
    link.send(new byte[1]);
    next(bob.frames);
    Connection paused = next(bob.opened);
    paused.pauseReading();
    link.send(new byte[8 << 20]);
    await(() -> relay.server.load().bytes() > RelayFrame.WINDOW_BYTES - 10_000);

    new Member().linkTo(bob, relay).send(SECRET);
    assertThat(next(bob.frames)).isEqualTo(SECRET);
    assertThat(relay.server.load().bytes()).isLessThan(RelayFrame.WINDOW_BYTES + 20_000);

    paused.resumeReading();
    assertThat(next(bob.frames)).hasSize(8 << 20);
  }

  @Test
  void aCallerGetsOnlySoManyTunnelsToOneCalleeAndOneWindowInEach() throws Exception {
    Relay relay = new Relay();
    Member deaf = new Member();
    deaf.transport.connect(relay.endpoint, deaf).send(RelayFrame.ATTACH.of(1, 0));
    await(() -> relay.server.load().attached() == 1);
    Member greedy = new Member();
    Link raw = greedy.transport.connect(relay.endpoint, greedy);
    for (int number = 1; number <= 100; number++) {
      raw.send(RelayFrame.call(number, deaf.id()));
    }
    for (int number = 1; number <= 100 - RelayServer.TUNNELS_A_PAIR; number++) {
      assertThat(next(greedy.frames)).isEqualTo(RelayFrame.CLOSE.of(number, 0));
    }

    for (int sent = 0; sent < 100; sent++) {
      raw.send(RelayFrame.DATA.of(100, 32 << 10));
    }
    assertThat(next(greedy.frames)).isEqualTo(RelayFrame.CLOSE.of(100, 0));
    raw.close();
    await(() -> relay.server.load().tunnels() == 0);
    assertThat(relay.server.load().bytes()).isLessThan(RelayFrame.WINDOW_BYTES + (33 << 10));
  }

  @Test
  void aCreditWithABodyEndsItsTunnelAndIsNotPassedOn() throws Exception {
    Relay relay = new Relay();
    Member callee = new Member();
    Link attached = callee.transport.connect(relay.endpoint, callee);
    attached.send(RelayFrame.ATTACH.of(1, 0));
    await(() -> relay.server.load().attached() == 1);
    Member caller = new Member();
    Link raw = caller.transport.connect(relay.endpoint, caller);
    raw.send(RelayFrame.call(1, callee.id()));
    long tunnel = RelayFrame.number(next(callee.frames));
    attached.send(RelayFrame.DATA.of(tunnel, RelayFrame.CREDIT_BYTES));
    assertThat(RelayFrame.kind(next(caller.frames))).isEqualTo(RelayFrame.DATA);

    raw.send(RelayFrame.CREDIT.of(1, 100));

    assertThat(next(callee.frames)).isEqualTo(RelayFrame.CLOSE.of(tunnel, 0));
  }

  @Test
  void onlyAConnectionThatLeavesItsPrivateNetworkIsTakenToCrossNat() {
    InetAddress home = InetAddress.ofLiteral("192.168.1.2");
    InetAddress open = InetAddress.ofLiteral("192.0.2.1");
    assertThat(Transport.crossesNat(home, open)).isTrue();
    assertThat(Transport.crossesNat(home, InetAddress.ofLiteral("10.0.0.1"))).isTrue();
    assertThat(Transport.crossesNat(home, InetAddress.ofLiteral("192.168.7.1"))).isFalse();
    assertThat(Transport.crossesNat(open, home)).isFalse();
  }

  private Transport transport(Identity identity) {
    transports.add(new Transport(identity, null, 1, Duration.ofMillis(800)));
    return transports.getLast();
  }

  private static List<Endpoint> endpoints(Relay... relays) {
    return Stream.of(relays).map(relay -> relay.endpoint).toList();
  }

  private static <T> T next(BlockingQueue<T> queue) throws InterruptedException {
    return requireNonNull(queue.poll(30, SECONDS), "nothing came");
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    for (int tries = 0; !condition.getAsBoolean(); tries++) {
      assertThat(tries).isLessThan(3000);
      Thread.sleep(10);
    }
  }
}
