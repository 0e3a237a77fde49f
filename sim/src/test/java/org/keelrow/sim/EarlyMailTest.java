package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An open's ask, grant and offers leave before they are saved. */
class EarlyMailTest {
  private final Scene scene = new Scene(1);
  private final World world = scene.world;

  @ParameterizedTest
  @ValueSource(ints = {ALICE, BOB, 2, 3})
  void anOpenOutlivesAPartyThatForgetsWhatItSent(int party) {
    scene.open(LEASE);
    world.run(1);
    world.host(party).savesStalledUntil = world.clock.now() + 2 * Clock.BLOCK;
    Clients.Request open = scene.askToOpen(LEASE);
    world.run(1);
    assertThat(world.host(party == BOB ? 3 : BOB).leases()).hasSize(2);
    assertThat(world.host(party).leases()).hasSize(1);

    scene.restart(party);

    scene.done(open);
    scene.assertEveryChannelIsOpen();
    scene.audit();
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

    assertThat(world.host(BOB).leases()).hasSize(3);
    scene.done(later);
  }
}
