package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.message.LeaseMessage;

/** An open's ask and grant, and its hubs' offers, leave before they are saved. */
class EarlyMailTest {
  private final Scene scene = new Scene(1);
  private final World world = scene.world;

  @ParameterizedTest
  @ValueSource(ints = {BOB, 2, 3})
  void anOpenOutlivesAPartyThatForgetsWhatItSent(int party) {
    scene.open(LEASE);
    world.run(1);
    world.host(party).savesStalledUntil = world.clock.now() + 2 * Clock.BLOCK;
    AtomicBoolean offeredToBob = new AtomicBoolean();
    world.wires.gates.add(
        letter -> {
          if (letter.to() == BOB && letter.message() instanceof LeaseMessage.Offer) {
            offeredToBob.set(true);
          }
          return true;
        });
    Clients.Request open = scene.askToOpen(LEASE);
    world.run(1);
    assertThat(offeredToBob).isTrue();
    assertThat(world.host(party == 3 ? 2 : 3).leases()).hasSize(2);
    assertThat(world.host(party).leases()).hasSize(1);

    scene.restart(party);

    scene.done(open);
    scene.assertEveryChannelIsOpen();
    scene.audit();
  }

  @ParameterizedTest
  @ValueSource(ints = {ALICE, BOB, 2, 3})
  void anOpenOutlivesACrashOrATakeoverAtEachOfItsLetters(int party) {
    int letter = 0;
    while (interrupt(party, letter, false) && interrupt(party, letter, true)) {
      letter++;
    }
    assertThat(letter).isGreaterThan(15);
  }

  /** Says whether the open had that many letters. After a takeover the fenced copy runs on. */
  private static boolean interrupt(int party, int letter, boolean takeover) {
    Scene scene = new Scene(letter);
    Host host = scene.world.host(party);
    AtomicInteger toGo = new AtomicInteger(letter);
    scene.world.wires.gates.add(
        _ -> {
          if (toGo.getAndDecrement() == 0) {
            scene.world.clock.after(0, takeover ? host::startTwin : () -> scene.restart(party));
          }
          return true;
        });
    Hash contract = scene.open(LEASE);
    boolean interrupted = toGo.getAndSet(-1) < 0;
    scene.done(scene.pay(ALICE, contract, 5));

    assertThat(scene.world.host(BOB).contracts()).hasSize(1);
    scene.assertEveryChannelIsOpen();
    scene.audit();
    return interrupted;
  }

  @Test
  void aGrantThatNoOfferFollowsIsSavedAtTheNextBlock() {
    world.wires.gates.add(letter -> !(letter.message() instanceof LeaseMessage.Offer));
    scene.askToOpen(LEASE);
    world.run(2);
    assertThat(world.host(BOB).contracts()).hasSize(1);
  }

  @Test
  void aPartyWhoseSavesHaveStalledDrawsNobodyIntoMoreOpens() {
    scene.open(LEASE);
    scene.open(LEASE);
    world.run(1);
    world.host(ALICE).savesStalledUntil = world.clock.now() + 4 * Clock.BLOCK;
    scene.askToOpen(LEASE);
    world.run(1);

    Clients.Request later = scene.askToOpen(LEASE);
    world.run(1);

    assertThat(world.host(BOB).contracts()).hasSize(3);
    scene.done(later);
  }
}
