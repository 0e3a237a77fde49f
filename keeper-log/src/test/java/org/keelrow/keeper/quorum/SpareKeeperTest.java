package org.keelrow.keeper.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelrow.keeper.quorum.Message.Append;
import org.keelrow.keeper.quorum.Message.State;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.store.Write;

/** A running node whose last keeper has been the slowest. */
class SpareKeeperTest implements Writer.Network {
  private static final long EPOCH = Position.FIRST_SEALED_EPOCH + 5;
  private static final Position ADOPTED = new Position(EPOCH - 1, 1);
  private static final List<Endpoint> KEEPERS =
      IntStream.range(0, 4)
          .mapToObj(
              index ->
                  new Endpoint(
                      Address.loopback(index), Fingerprint.parse(String.valueOf(index).repeat(64))))
          .toList();

  private final Writer writer =
      new Writer(
          this,
          _ -> Promise.unproven(EPOCH),
          CheapSignatures.PROOFS,
          1 << 20,
          new Restored(ADOPTED, new Membership(KEEPERS), ADOPTED, false, false, Set.of()),
          KEEPERS);
  private final long[] stamps = new long[4];
  private final long[] received = {1, 1, 1, 1};

  SpareKeeperTest() {
    KEEPERS.forEach(writer::onConnected);
    KEEPERS.forEach(keeper -> writer.onState(keeper, state(1, State.NO_MATCH)));
    writer.adopt(writer.draft(), new byte[0]);
    answer(0, 1, 2, 3);
    answer(0, 1, 2, 3);
    append();
    answer(0, 1, 2, 3);
  }

  @Test
  void entriesAreSavedWithoutItAndReachItWithinTwoTicks() {
    for (int i = 0; i < 5; i++) {
      append();
      answer(0, 1, 2);
    }
    assertThat(writer.saved().seq()).isEqualTo(8);
    assertThat(behind()).containsExactly(3);
    assertThat(writer.inStep()).isEqualTo(KEEPERS);

    writer.tick();
    writer.tick();
    assertThat(behind()).isEmpty();
  }

  @Test
  void itKeepsUpWithManyWindowsBetweenTwoTicks() {
    byte[] writes = Writes.encode(List.of(new Write(new byte[5], new byte[100_000])));
    for (int i = 0; i < 200; i++) {
      writer.append(writer.draft(), writes);
      answer(0, 1, 2, 3);
    }

    assertThat(received[0] - received[3]).isLessThanOrEqualTo(6);
    assertThat(writer.inStep()).isEqualTo(KEEPERS);
  }

  @Test
  void aLateSaveGoesToItAndTheKeeperThatWasLateIsThenSpared() {
    append();
    answer(0, 1);
    writer.hurry();
    answer(3);
    assertThat(writer.saved().seq()).isEqualTo(4);

    append();
    assertThat(behind()).containsExactly(2);
  }

  @Test
  void aLostConnectionToAnotherDoesTheSameAtOnce() {
    append();
    writer.onDisconnected(KEEPERS.getFirst());
    answer(1, 2, 3);
    assertThat(writer.saved().seq()).isEqualTo(4);
  }

  private void append() {
    writer.append(writer.draft(), new byte[0]);
  }

  private void answer(int... keepers) {
    for (int keeper : keepers) {
      writer.onState(KEEPERS.get(keeper), state(stamps[keeper], received[keeper]));
    }
  }

  private static State state(long stamp, long matched) {
    return new State(stamp, 1, Status.CURRENT, Promise.unproven(EPOCH), ADOPTED, matched, false);
  }

  private List<Integer> behind() {
    long head = writer.draft().previous().seq();
    return IntStream.range(0, 4).filter(keeper -> received[keeper] < head).boxed().toList();
  }

  @Override
  public void use(List<Endpoint> keepers) {}

  @Override
  public void send(Endpoint keeper, Message message) {
    if (message instanceof Append append) {
      int index = KEEPERS.indexOf(keeper);
      stamps[index] = append.stamp();
      received[index] += append.entries().size();
    }
  }
}
