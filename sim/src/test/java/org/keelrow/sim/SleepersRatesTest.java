package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseVersion;

/** A first end that is off pays for each block the rate that was agreed for it. */
class SleepersRatesTest {
  private static final int HUB = 2;
  private static final int LEASE = 40 * WINDOW;
  private static final Params PARAMS =
      new Params(Plan.BLOCK_MS, 40, WINDOW, LEASE, Params.AS_MANY_AS_FIT, 1, 500);
  private static final long DEAR = 200_000;
  private static final long CHEAP = 20_000;

  private Scene scene = new Scene(1, false, PARAMS);
  private Predicate<Wires.Letter> isLost = _ -> false;

  @ParameterizedTest
  @CsvSource({"80000, 120000", "80000, 70000"})
  void aRenewalOnWakingStartsAfterTheChangeOfRateThoughTheHubIsSlow(long before, long after) {
    Hash contract = open(before);
    scene.done(scene.clients.ask(ALICE, new Command.AcceptRate(contract, DEAR)));
    scene.world.host(ALICE).kill();
    scene.world.run(LEASE);
    scene.world.runUntil(LEASE, () -> term(HUB).deadline() > height() + LEASE * 3 / 4);
    long changed = height();
    scene.reprice(HUB, after);
    isLost = letter -> letter.to() == HUB;
    scene.world.host(ALICE).start();
    scene.world.run(3 * WINDOW);
    isLost = _ -> false;
    scene.world.run(3 * WINDOW);

    assertThat(term(ALICE).loans().getFirst().ratePpm()).isEqualTo(after);
    assertThat(term(ALICE).from()).isGreaterThan(changed);
    audit();
  }

  private Hash open(long ratePpm) {
    scene.world.wires.gates.add(letter -> !isLost.test(letter));
    scene.reprice(HUB, ratePpm);
    scene.world.run(2);
    Route route = new Route(List.of(HUB), 0, 0, true);
    return scene
        .done(scene.askToOpen(ALICE, route, new Amounts(10 * STAKE, 10 * STAKE), 6 * LEASE))
        .contract();
  }

  private void audit() {
    scene.world.run(6 * LEASE - height());
    scene.audit();
  }

  private long height() {
    return scene.world.height();
  }

  private LeaseVersion.Active term(int party) {
    return (LeaseVersion.Active) requireNonNull(lease(party).term()).version();
  }

  private LeaseView lease(int party) {
    return scene.world.host(party).leases().getFirst();
  }
}
