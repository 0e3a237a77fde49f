package org.keelrow.keeper.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.keelrow.keeper.quorum.Message.State;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;

/** A node starts from entry 7, and one of its keepers claims far more. */
class SourcesOfAStartTest implements Writer.Network {
  private static final long EPOCH = Position.FIRST_SEALED_EPOCH + 1;
  private static final Position END = new Position(EPOCH, 7);

  private final List<Endpoint> keepers =
      Stream.generate(() -> new Endpoint(Address.loopback(1), Identity.generate().fingerprint()))
          .limit(4)
          .toList();
  private final Endpoint claimant = keepers.getFirst();
  private final Writer writer =
      new Writer(
          this,
          floor -> Promise.unproven(floor + 1),
          CheapSignatures.KEY.proofs(),
          1 << 20,
          new Restored(END, new Membership(keepers), END, false, false, Set.of()),
          keepers);
  private final Adoption adoption = writer.adoption();

  @Test
  void itsCopyIsGivenUpOnceTheOthersAreEnough() {
    hear(7);
    assertThat(adoption.needsCopyFrom(claimant)).isTrue();

    for (int tick = 0; tick < Adoption.GRACE_TICKS; tick++) {
      adoption.tick();
    }
    assertThat(adoption.needsCopyFrom(claimant)).isFalse();
  }

  @Test
  void itGetsNoSecondTurnOnceTheOthersAreEnough() {
    hear(7);
    assertThat(adoption.nextSource()).contains(claimant);

    adoption.onReadFailed(claimant);
    assertThat(adoption.nextSource()).isEmpty();
  }

  @Test
  void aDiskThatIsBehindIsCopiedOnlyAfterAnotherKeeperCouldNotHelp() {
    hear(9);
    adoption.onReadFailed(claimant);
    assertThat(adoption.needsCopyFrom(claimant)).isFalse();
    assertThat(adoption.needsCopyFrom(keepers.getLast())).isTrue();
  }

  private void hear(long ofTheOthers) {
    for (Endpoint keeper : keepers) {
      Position head = new Position(EPOCH, keeper.equals(claimant) ? 1000 : ofTheOthers);
      Promise promise = Promise.unproven(writer.epoch());
      writer.onConnected(keeper);
      writer.onState(
          keeper, new State(100, 1, Status.CURRENT, promise, head, State.NO_MATCH, false));
    }
  }

  @Override
  public void use(List<Endpoint> keepers) {}

  @Override
  public void send(Endpoint keeper, Message message) {}
}
