package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.party.core.Margins;

/** The block that an end is promised for a pot holds though its node restarts during the wait. */
class EndsBackByTest {
  private static final int WINDOW = 12;

  /**
   * Leases are so short that the promised wait is over before a matured contract has its turn. It
   * ends between two tries, since it is no whole number of windows.
   */
  private static final Params PARAMS =
      new Params(Plan.BLOCK_MS, 40, WINDOW, 26 * WINDOW, Params.AS_MANY_AS_FIT, 1, 500);

  private static final Margins MARGINS = new Margins(PARAMS);

  private final Scene scene = new Scene(1, false, PARAMS);
  private final World world = scene.world;

  @ParameterizedTest
  @CsvSource({"0,0", "0,1", "0,6", "0,11", "1,0", "1,1", "1,6", "1,11"})
  void anEndThatRestartsBeforeItsWaitIsOverHasItsPotWhenPromised(int end, int blocksLeft) {
    Hash contract = scene.open(5 * WINDOW);
    scene.done(scene.clients.ask(ALICE, new Command.HandOff(lease(end).address())));
    world.wires.gates.add(letter -> !(letter.message() instanceof LeaseMessage.Releasing));
    assertThat(world.runUntil(6 * WINDOW, () -> scene.view(end, contract).version().settled()))
        .isTrue();
    world.run(1);
    world.host(ALICE + BOB - end).kill();
    long waitEnds = lease(end).waitsFrom() + MARGINS.patience();

    world.run(waitEnds - blocksLeft - 1 - world.height());
    scene.restart(end);

    assertThat(lease(end).inPot()).isPositive();
    assertThat(world.runUntil(PARAMS.lease(), () -> lease(end).inPot() == 0)).isTrue();
    assertThat(world.height()).isLessThanOrEqualTo(MARGINS.aloneFrom(waitEnds));
  }

  private LeaseView lease(int end) {
    return world.host(end).leases().getFirst();
  }
}
