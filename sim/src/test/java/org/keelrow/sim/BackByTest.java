package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.STAKE;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.message.ChannelMessage;

/** The block that a hub is promised holds as long as its node runs when something is due. */
class BackByTest {
  private static final int HUB = Scene.PATH.getFirst();
  private static final int WINDOW = 12;
  private static final int LEASE = 80 * WINDOW;
  private static final int PATIENCE = LEASE / 8;

  private final Scene scene =
      new Scene(
          1, false, new Params(Plan.BLOCK_MS, 40, WINDOW, LEASE, Params.AS_MANY_AS_FIT, 1, 500));
  private final World world = scene.world;

  @ParameterizedTest
  @ValueSource(ints = {1, WINDOW / 2, WINDOW - 1})
  void aHubThatRestartsBeforeItsWaitIsOverHasItsMoneyWhenPromised(int blocksLeft) {
    Route route = new Route(List.of(HUB), 0, 0, true);
    Hash contract =
        scene.done(scene.askToOpen(ALICE, route, new Amounts(STAKE, STAKE), 2 * LEASE)).contract();
    scene.done(scene.pay(ALICE, contract, STAKE / 2));
    world.run(2 * WINDOW);
    world.wires.gates.add(letter -> !(letter.message() instanceof ChannelMessage));
    scene.clients.ask(ALICE, new Command.Settle(contract, null));
    assertThat(world.runUntil(WINDOW, () -> lease().stage() == LeaseView.Stage.RECOVERING))
        .isTrue();
    world.host(ALICE).kill();
    world.host(BOB).kill();
    long promised = lease().backBy();

    world.run(lease().waitsFrom() + PATIENCE - blocksLeft - 1 - world.height());
    scene.restart(HUB);

    assertThat(
            world.runUntil(
                LEASE,
                () ->
                    lease().locked()
                        <= lease().terms().channels().stream()
                            .mapToLong(world.host(HUB)::withdrawnAlone)
                            .sum()))
        .isTrue();
    assertThat(world.height()).isLessThanOrEqualTo(promised);
  }

  private LeaseView lease() {
    return world.host(HUB).leases().getFirst();
  }
}
