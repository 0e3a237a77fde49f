package org.keelrow.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.ledger.client.Seats;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.crypto.Hash;

class MembershipTest {
  private final List<Endpoint> cards =
      IntStream.rangeClosed(1, 5)
          .mapToObj(
              port ->
                  new Endpoint(
                      Address.loopback(port), Fingerprint.of(new Hash(port, 0, 0, 0).encode())))
          .toList();
  private final Seats five = new Seats(1, Seats.founding(cards).seats());

  @TempDir Path home;

  @Test
  void seatsThatCouldNotBeWrittenAreNotSettledByARepeat() throws IOException {
    Membership membership = start();
    Path inTheWay = Files.createFile(home.resolve("data"));
    for (int tries = 0; tries < 2; tries++) {
      assertThatThrownBy(() -> membership.settle(five)).isInstanceOf(UncheckedIOException.class);
    }
    Files.delete(inTheWay);
    membership.settle(five);
    assertThat(start().settled()).isEqualTo(five);
  }

  @Test
  void eitherFileIsWrittenAgainAfterAStartWithoutIt() throws IOException {
    for (String lost : List.of("data/replicas", "data.replicas", "data/replicas")) {
      start().settle(five);
      Files.delete(home.resolve(lost));
      assertThat(start().settled()).isEqualTo(five);
    }
  }

  private Membership start() {
    return new Membership(
        home.resolve("data"), cards.subList(0, 3), cards.getFirst().fingerprint(), null);
  }
}
