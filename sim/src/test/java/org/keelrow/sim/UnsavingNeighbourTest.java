package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;

/** An idle end that cannot save could not repay a hub, although it reads its mail. */
class UnsavingNeighbourTest {
  private static final int HUB = Scene.PATH.getFirst();

  private final Scene scene = new Scene(1, 40, false, 10 * LEASE);
  private final World world = scene.world;

  @ParameterizedTest
  @ValueSource(ints = {ALICE, BOB})
  void aHubThatLeavesALeaseIsRepaidByTheOtherEnd(int stalled) {
    Amounts stakes = new Amounts(STAKE, STAKE);
    Hash contract =
        scene.done(scene.askToOpen(ALICE, Route.via(List.of(HUB)), stakes, 20 * LEASE)).contract();
    Hash lease = scene.view(ALICE, contract).version().lease();
    world.run(3 * WINDOW);
    world.host(stalled).savesStalledUntil = world.clock.now() + 2L * LEASE * Clock.BLOCK;
    scene.done(scene.clients.ask(HUB, new Command.HandOff(lease)));
    world.run(2 * WINDOW);

    assertThat(requireNonNull(world.host(HUB).views().lease(lease)).locked()).isLessThan(STAKE);
  }
}
