package org.keelrow.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.PATH;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.doc.Amounts;

/** A dead hub needs no sparing, so it holds up no step that leaves it. */
class DeadHubBurstTest {
  private static final int WINDOW = 30;
  private static final int LEASE = 400 * WINDOW;

  private final Scene scene =
      new Scene(
          1, false, new Params(Plan.BLOCK_MS, 40, WINDOW, LEASE, Params.AS_MANY_AS_FIT, 1, 500));
  private final World world = scene.world;

  @ParameterizedTest(name = "they are moves: {0}")
  @ValueSource(booleans = {true, false})
  void allOfABurstIsDoneThoughALiveHubComesFirst(boolean moves) {
    List<Clients.Request> opens =
        Stream.generate(() -> scene.askToOpen(ALICE, Route.via(PATH), new Amounts(100, 100), LEASE))
            .limit(300)
            .toList();
    opens.forEach(scene::done);
    world.run(WINDOW);
    world.host(PATH.getLast()).kill();

    Route elsewhere = Route.via(List.of(PATH.getFirst(), Scene.SPARE_HUB));
    List<Clients.Request> steps =
        opens.stream()
            .map(Clients.Request::contract)
            .<Command>map(
                one -> moves ? new Command.Reroute(one, elsewhere) : new Command.Settle(one, 0L))
            .map(step -> scene.clients.ask(ALICE, step))
            .toList();
    world.runUntil(3 * WINDOW, () -> steps.stream().allMatch(Clients.Request::hasEnded));

    assertEquals(steps.size(), steps.stream().filter(Clients.Request::isDone).count());
  }
}
