package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.STAKE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.doc.Amounts;

/** An end sleeps while its lease is extended. It then keeps restarting, and hears from nobody. */
class FlappingEndTest {
  private static final int HUB = Scene.PATH.getFirst();
  private static final int WINDOW = 12;
  private static final int HOUR = 30 * WINDOW;
  private static final int LEASE = 48 * HOUR;

  private final Scene scene =
      new Scene(
          1, false, new Params(Plan.BLOCK_MS, 40, WINDOW, LEASE, Params.AS_MANY_AS_FIT, 1, 500));
  private final World world = scene.world;

  @Test
  void itClosesTheChannelOnlyAfterTheWholeWait() {
    Route route = new Route(List.of(HUB), 0, 0, true);
    world.run(2 * HOUR);
    scene.done(scene.askToOpen(ALICE, route, new Amounts(STAKE, STAKE), 8 * LEASE));
    world.run(WINDOW);
    // This saves her record, so that the sleep is not her first absence.
    scene.done(scene.clients.ask(ALICE, new Command.Transfer(HUB, 1)));
    world.host(ALICE).kill();
    world.run(LEASE + 2 * HOUR);
    world.wires.gates.add(letter -> letter.to() != ALICE);

    flap(HOUR - WINDOW);
    scene.assertEveryChannelIsOpen();
    flap(HOUR);
    assertThat(scene.channel(ALICE, HUB).isUsable()).isFalse();
  }

  private void flap(int blocks) {
    for (int ran = 0; ran < blocks; ran += WINDOW) {
      scene.restart(ALICE);
      world.run(WINDOW);
    }
  }
}
