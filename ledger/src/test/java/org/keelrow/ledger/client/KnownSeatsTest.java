package org.keelrow.ledger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.crypto.Hash;

class KnownSeatsTest {
  private final List<Endpoint> cards =
      IntStream.range(1, 7)
          .mapToObj(
              port ->
                  new Endpoint(
                      Address.loopback(port), Fingerprint.of(new Hash(port, 0, 0, 0).encode())))
          .toList();
  private final Seats five = new Seats(1, Seats.founding(cards.subList(0, 5)).seats());

  private Path data;

  @BeforeEach
  void grow(@TempDir Path home) {
    data = home.resolve("data");
    new KnownSeats(data, cards.subList(0, 3)).learn(five);
  }

  @Test
  void anEditOfTheFoundersListChangesOneSeatAndKeepsTheNewcomers() {
    var moved = new Endpoint(Address.loopback(99), cards.get(0).fingerprint());
    Seats seats = founder(List.of(moved, cards.get(5), cards.get(2))).seats();
    assertThat(seats.replicas())
        .containsExactly(moved, cards.get(5), cards.get(2), cards.get(3), cards.get(4));
  }

  @Test
  void aListThatFitsNoSeatIsTakenByAMemberAndNotByAReplica() {
    List<Endpoint> other = cards.subList(5, 6);
    assertThat(new KnownSeats(data, other).seats().replicas()).isEqualTo(other);
    assertThat(founder(other).seats()).isEqualTo(five);
  }

  @Test
  void anOldOrEmptyDiskStillKnowsWhoIsLeft() throws IOException {
    byte[] old = Files.readAllBytes(data.resolve("replicas"));
    Seats left = new Seats(2, five.seats().subList(2, 5));
    founder(cards.subList(0, 3)).learn(left);

    Files.write(data.resolve("replicas"), old);
    assertThat(founder(cards.subList(0, 3)).seats()).isEqualTo(left);
    Files.delete(data.resolve("replicas"));
    assertThat(founder(cards.subList(0, 3)).seats()).isEqualTo(left);
  }

  @ParameterizedTest(name = "the founder has kept the copy beside its data: {0}")
  @ValueSource(booleans = {true, false})
  void aCopyOfANewcomersDataSeatsNoRemovedFounder(boolean hasItsCopy, @TempDir Path elsewhere)
      throws IOException {
    List<Endpoint> founders = cards.subList(0, 3);
    List<Endpoint> today = List.of(cards.get(0), cards.get(4), cards.get(5));
    var seats =
        new Seats(
            9,
            List.of(
                new Seats.Seat(0, today.get(0), 0),
                Seats.Seat.forNewcomer(today.get(1), 0),
                Seats.Seat.forNewcomer(today.get(2), 0)));
    founder(founders).learn(seats);
    KnownSeats.ofReplica(elsewhere.resolve("data"), today, cards.get(5).fingerprint()).learn(seats);

    Files.write(data.resolve("replicas"), Files.readAllBytes(elsewhere.resolve("data/replicas")));
    if (!hasItsCopy) {
      Files.delete(KnownSeats.copyBeside(data));
    }

    KnownSeats started = founder(founders);
    assertThat(started.seats()).isEqualTo(seats);
    started.save();
    assertThat(new KnownSeats(data, founders).seats()).as("for a command").isEqualTo(seats);
  }

  @Test
  void aCopyOfAReplicasDataHasTheEditsThatItTook(@TempDir Path elsewhere) throws IOException {
    List<Endpoint> edited = List.of(cards.get(0), cards.get(5), cards.get(2));
    KnownSeats running = founder(cards.subList(0, 3));
    running.save();
    running.configure(edited);
    running.save();

    Files.copy(data.resolve("replicas"), elsewhere.resolve("replicas"));

    assertThat(KnownSeats.ofReplica(elsewhere, edited, cards.get(2).fingerprint()).seats())
        .isEqualTo(running.seats())
        .isNotEqualTo(five);
  }

  @Test
  void anEmptiedReplicaTakesAReplacementThatTheCopyLacks(@TempDir Path emptied) throws IOException {
    founder(cards.subList(0, 3)).save();
    Files.copy(data.resolve("replicas"), emptied.resolve("replicas"));
    List<Endpoint> edited = List.of(cards.get(0), cards.get(1), cards.get(5));

    assertThat(KnownSeats.ofReplica(emptied, edited, cards.get(1).fingerprint()).seats())
        .isEqualTo(founder(edited).seats())
        .isNotEqualTo(five);
  }

  private KnownSeats founder(List<Endpoint> listed) {
    return KnownSeats.ofReplica(data, listed, cards.getFirst().fingerprint());
  }

  @Test
  void anOlderListIsIgnored() {
    var known = new KnownSeats(data, cards.subList(0, 3));
    known.learn(Seats.founding(cards.subList(0, 3)));
    assertThat(known.seats()).isEqualTo(five);
  }

  @Test
  void aMemberRemembersWhomAReplacementDisplacedAndTakesItsUndoing() {
    List<Endpoint> next = IntStream.of(0, 1, 2, 3, 5).mapToObj(cards::get).toList();
    var replaced = new Seats(1, Seats.founding(next).seats());
    new KnownSeats(data, cards.subList(0, 3)).learn(replaced);

    var known = new KnownSeats(data, cards.subList(0, 3));
    assertThat(known.earlier()).contains(five);
    assertThat(known.hasLeft(cards.get(4).fingerprint())).isFalse();
    for (int i = 0; i < 100; i++) {
      known.learn(i % 2 == 0 ? replaced : five);
    }
    assertThat(known.seats()).isEqualTo(five);
    assertThat(known.earlier()).contains(Seats.founding(cards.subList(0, 3)), replaced);
  }
}
