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
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;

/** A lease that is too dear to renew moves to a path within the price, whatever has failed. */
class HiddenPathsTest {
  // Alice has no channel with the second and third, and Bob has none with the first.
  private static final int NEAR = 2;
  private static final int DRAINING = 3;
  private static final int FAR = 4;
  private static final int RAISER = 5;
  private static final int DEAR = 6;

  private final Params params =
      new Params(Plan.BLOCK_MS, 40, WINDOW, LEASE, Params.AS_MANY_AS_FIT, 1, 500);
  private final Scene scene =
      new Scene(
          new Schedule(
              new Plan(1, Plan.Weather.CALM, params, 2, 5, false, 0, 0, List.of(), List.of()),
              null));

  /** The open's first try casts doubt on the near hub, and nothing does on the dear one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDearPathWithNoDoubtsDoesNotHideIt(boolean firstTryFails) {
    scene.done(scene.clients.ask(ALICE, new Command.SetPolicy(Policy.DEFAULT)));
    close(ALICE, DRAINING);
    close(ALICE, FAR);
    close(BOB, NEAR);
    scene.reprice(NEAR, 10_000);
    scene.reprice(DRAINING, 5_000);
    scene.reprice(FAR, 10_000);
    scene.reprice(RAISER, 30_000);
    scene.reprice(DEAR, 240_000);
    scene.lend(DRAINING, true, In.MAX_CENTS, 20_000);
    scene.world.run(3 * WINDOW);
    Route route = firstTryFails ? Route.ANY : Route.via(List.of(RAISER));
    Hash contract =
        scene
            .done(scene.askToOpenAtAnyPrice(BOB, route, new Amounts(STAKE, STAKE), 3 * LEASE))
            .contract();
    assertThat(partiesOf(contract)).containsExactly(ALICE, RAISER, BOB);

    scene.reprice(RAISER, 250_000);
    scene.world.run(LEASE);

    assertThat(partiesOf(contract)).containsExactly(ALICE, NEAR, FAR, BOB);
    assertThat(scene.world.host(ALICE).events())
        .noneMatch(event -> event.kind() == Event.Kind.RATE_CONSENT_NEEDED);
  }

  private void close(int end, int hub) {
    scene.clients.ask(end, new Command.CloseChannel(scene.channel(end, hub).id(), ""));
  }

  private List<Integer> partiesOf(Hash contract) {
    Hash lease = scene.view(ALICE, contract).version().lease();
    return requireNonNull(scene.world.host(ALICE).views().lease(lease)).terms().parties();
  }
}
