package org.keelrow.node;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.net.Address;
import org.keelrow.net.Connection;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.Transport;

class PeersTest {
  private static final byte[] MAIL = {1, 2, 3};

  private static final class End implements AutoCloseable {
    final Transport transport;
    final BlockingQueue<Connection> heardOn = new LinkedBlockingQueue<>();
    final Peers peers;
    final Endpoint endpoint;
    final AtomicInteger callers = new AtomicInteger();

    final List<Endpoint> relays = new CopyOnWriteArrayList<>();

    End(boolean direct) {
      this(Identity.generate(), direct);
    }

    End(Identity identity, boolean direct) {
      transport = new Transport(identity, null, 1);
      peers =
          new Peers(
              transport,
              direct,
              _ -> relays,
              (connection, frame) -> {
                assertThat(frame).isEqualTo(MAIL);
                heardOn.add(connection);
              });
      peers.serve();
      endpoint = peers.listen(Address.loopback(0), _ -> callers.incrementAndGet() > 0);
    }

    void attachTo(End relay) throws InterruptedException {
      int before = relay.peers.relaying().attached();
      relays.add(relay.endpoint);
      while (relay.peers.relaying().attached() == before) {
        peers.attachToRelays(1);
        Thread.sleep(10);
      }
    }

    Endpoint listedAt(Address address) {
      return new Endpoint(address, peers.self());
    }

    Connection hear() throws InterruptedException {
      return requireNonNull(heardOn.poll(20, SECONDS));
    }

    /** Returns the other's end of the connection that carried it. */
    Connection mail(End other) throws InterruptedException {
      peers.at(List.of(other.endpoint)).send(MAIL);
      return other.hear();
    }

    @Override
    public void close() {
      transport.close();
    }
  }

  @ParameterizedTest
  @CsvSource({"true,true,0", "true,false,1", "false,true,1"})
  void aReplyNeedsNoConnectionOfItsOwnUnlessOneEndHasAProxy(
      boolean firstIsDirect, boolean secondIsDirect, int callsBack) throws Exception {
    try (End first = new End(firstIsDirect);
        End second = new End(secondIsDirect)) {
      first.mail(second);
      second.mail(first);

      assertThat(first.callers).hasValue(callsBack);
    }
  }

  @Test
  void mailFollowsATakeoverAndWhatWasInFlightIsSentAgain() throws Exception {
    Identity both = Identity.generate();
    try (End neighbour = new End(true);
        End frozen = new End(both, true);
        End standby = new End(both, true)) {
      Peer hub = neighbour.peers.at(List.of(frozen.endpoint, standby.endpoint));
      frozen.peers.announce(1);
      hub.send(MAIL);
      assertThat(frozen.heardOn.poll(20, SECONDS)).isNotNull();
      assertThat(standby.heardOn).isEmpty();

      standby.peers.announce(2);
      assertThat(standby.heardOn.poll(20, SECONDS)).as("the mail in flight").isNotNull();
      frozen.peers.announce(1);
      hub.send(MAIL);

      assertThat(standby.heardOn.poll(20, SECONDS)).as("new mail").isNotNull();
      assertThat(frozen.heardOn).isEmpty();
    }
  }

  @Test
  @Timeout(60)
  void mailForANodeBehindNatLeavesTheRelayOnceThatNodeHasDialledBack() throws Exception {
    try (End relay = new End(true);
        End hub = new End(true);
        End member = new End(true)) {
      member.attachTo(relay);
      hub.attachTo(relay);
      Peer toMember = hub.peers.at(List.of(member.listedAt(Address.loopback(0))));
      toMember.send(MAIL);
      assertThat(member.hear().isRelayed()).isTrue();

      while (member.mail(hub).isRelayed()) {
        Thread.sleep(10);
      }
      toMember.send(MAIL);

      assertThat(member.hear().isRelayed()).isFalse();
    }
  }

  @Test
  @Timeout(60)
  void mailFollowsATakeoverBehindNat() throws Exception {
    Identity both = Identity.generate();
    try (End relay = new End(true);
        End hub = new End(true);
        End frozen = new End(both, true);
        End standby = new End(both, true)) {
      frozen.peers.announce(1);
      frozen.attachTo(relay);
      hub.attachTo(relay);
      // Private addresses may well lead to somebody else.
      Peer desk =
          hub.peers.at(
              List.of(
                  frozen.listedAt(relay.endpoint.address()),
                  standby.listedAt(hub.endpoint.address())));
      desk.send(MAIL);
      assertThat(frozen.hear().isRelayed()).isTrue();

      standby.relays.add(relay.endpoint);
      standby.peers.announce(2);
      standby.peers.attachToRelays(2);

      assertThat(standby.hear().isRelayed()).as("the mail in flight").isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @Timeout(60)
  void mailLeavesACopyInDoubtForALaterOneBehindNat(boolean isPaired) throws Exception {
    Identity both = Identity.generate();
    try (End relay = new End(true);
        End hub = new End(true);
        End old = new End(both, true);
        End later = new End(both, true)) {
      hub.attachTo(relay);
      Endpoint behindNat = later.listedAt(Address.loopback(0));
      Peer desk = hub.peers.at(isPaired ? List.of(old.endpoint, behindNat) : List.of(behindNat));
      old.peers.announce(1);
      old.mail(hub);
      desk.send(MAIL);
      assertThat(old.hear().isRelayed()).isFalse();

      old.peers.doubt(true);
      old.peers.doubt(false);
      assertThat(sendUntilHeard(desk, old).isRelayed()).as("with its keepers back").isFalse();

      old.peers.doubt(true);
      later.peers.announce(2);
      later.attachTo(relay);
      assertThat(sendUntilHeard(desk, later).isRelayed()).isTrue();
    }
  }

  private static Connection sendUntilHeard(Peer route, End end) throws InterruptedException {
    while (end.heardOn.isEmpty()) {
      route.send(MAIL);
      Thread.sleep(100);
    }
    return end.hear();
  }

  @Test
  void partiesOfOneNodeThatTakesNoCallsNeedNoRelay() throws Exception {
    try (End member = new End(true)) {
      member.peers.at(List.of(member.listedAt(Address.loopback(0)))).send(MAIL);
      assertThat(member.hear().isRelayed()).isFalse();
    }
  }

  @Test
  void dialsOnceTheOthersConnectionHasClosed() throws Exception {
    try (End first = new End(true);
        End second = new End(true)) {
      first.mail(second).close();

      // Mail that meets the close is lost, and a party would repeat it.
      for (int tries = 0; tries < 200 && first.callers.get() == 0; tries++) {
        second.peers.at(List.of(first.endpoint)).send(MAIL);
        Thread.sleep(100);
      }

      assertThat(first.callers).hasValue(1);
      assertThat(first.heardOn.poll(20, SECONDS)).isNotNull();
    }
  }

  @Test
  void anAddressIsForgottenWhenItsLastUserLetsGo() {
    try (End first = new End(true);
        End second = new End(true)) {
      Peer peer = first.peers.at(List.of(second.endpoint));
      first.peers.release(first.peers.at(List.of(second.endpoint)));
      assertThat(peer.send(MAIL)).isTrue();

      first.peers.release(peer);
      assertThat(first.peers.at(List.of(second.endpoint))).isNotSameAs(peer);
    }
  }

  @Test
  void anotherCopyOfTheNodeIsNotTakenForIt() throws Exception {
    try (End old = new End(true);
        End moved = new End(old.transport.identity(), true)) {
      assertThat(moved.peers.whyNotHere(old.endpoint.address())).isNotNull();
      assertThat(old.heardOn).isEmpty();
      assertThat(moved.peers.whyNotHere(new Address("localhost", moved.endpoint.address().port())))
          .isNull();
    }
  }

  @Test
  void mailForANodeThatHasMovedBehindARouterTakesItsOwnConnection() throws Exception {
    try (End moved = new End(true);
        End neighbour = new End(true)) {
      // A private address may well lead to somebody else.
      Address hidden = neighbour.endpoint.address();
      Peer peer = neighbour.peers.at(List.of(moved.listedAt(hidden)));
      peer.hasMovedHere();
      moved.peers.nameOwn(hidden);
      moved.mail(neighbour);
      peer.send(MAIL);
      assertThat(moved.hear().isRelayed()).isFalse();
    }
  }

  @Test
  void mailForANodeThatHasMovedDoesNotGoToItsOldCopy() throws Exception {
    try (End old = new End(true);
        End moved = new End(old.transport.identity(), true);
        End neighbour = new End(true)) {
      old.peers.nameOwn(old.endpoint.address());
      old.mail(neighbour);
      neighbour.peers.at(List.of(moved.endpoint)).hasMovedHere();
      neighbour.mail(moved);
      assertThat(old.heardOn).isEmpty();
    }
  }
}
