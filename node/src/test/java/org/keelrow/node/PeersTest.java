package org.keelrow.node;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    End(boolean direct) {
      this(Identity.generate(), direct);
    }

    End(Identity identity, boolean direct) {
      transport = new Transport(identity, null, 1);
      peers =
          new Peers(
              transport,
              direct,
              (connection, frame) -> {
                assertThat(frame).isEqualTo(MAIL);
                heardOn.add(connection);
              });
      peers.serve();
      endpoint =
          transport
              .listen(Address.loopback(0), _ -> callers.incrementAndGet() > 0, peers.listener())
              .endpoint();
    }

    /** Returns the other's end of the connection that carried it. */
    Connection mail(End other) throws InterruptedException {
      peers.at(List.of(other.endpoint)).send(MAIL);
      return requireNonNull(other.heardOn.poll(20, SECONDS));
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
  void mailForANodeThatHasMovedDoesNotGoToItsOldCopy() throws Exception {
    try (End old = new End(true);
        End moved = new End(old.transport.identity(), true);
        End neighbour = new End(true)) {
      old.mail(neighbour);
      neighbour.peers.at(List.of(moved.endpoint)).hasMovedHere();
      neighbour.mail(moved);
      assertThat(old.heardOn).isEmpty();
    }
  }
}
