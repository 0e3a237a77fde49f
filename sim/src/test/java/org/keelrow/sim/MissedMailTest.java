package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.SPARE_HUB;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.message.LeaseMessage;

/** A lease goes on as usual after one of its parties has missed a message. */
class MissedMailTest {
  private static final int LEASE = 400 * WINDOW;
  private static final Amounts STAKES = new Amounts(10 * STAKE, 10 * STAKE);

  private final Scene scene = new Scene(1, 40, false, LEASE);
  private final World world = scene.world;
  private Predicate<Wires.Letter> isLost = _ -> false;

  MissedMailTest() {
    world.wires.gates.add(letter -> !isLost.test(letter));
  }

  @ParameterizedTest
  @ValueSource(ints = {ALICE, BOB})
  void eitherEndCanBeOffAfterAnOpenThatArmedOnTheLedger(int end) {
    isLost = letter -> letter.to() != BOB && letter.message() instanceof LeaseMessage.Complete;
    open(new Route(PATH, 0, 0, true));
    assertThat(world.runUntil(3 * WINDOW, () -> lease(PATH.getFirst()).term() != null)).isTrue();
    world.run(WINDOW);
    isLost = _ -> false;
    world.host(end).kill();
    world.run(LEASE + WINDOW);

    assertThat(requireNonNull(lease(PATH.getFirst()).status()).pot()).isNull();
    world.host(end).start();
    audit();
  }

  @ParameterizedTest
  @CsvSource({"0, 2", "0, 3", "1, 2", "1, 3"})
  void aContractLeavesAHubThatDeclinedWhileAnEndWasOff(int end, int hub) {
    scene.reprice(SPARE_HUB, 1);
    Hash contract = open(Route.via(PATH));
    Hash old = lease(hub).address();
    world.host(end).kill();
    scene.declineRenewals(hub);
    assertThat(world.runUntil(LEASE, () -> !lease(hub).reason().isEmpty())).isTrue();
    world.run(6 * WINDOW);
    assertThat(world.chain.ledger.lease(old)).as("its slot is still to come").isNull();
    world.host(end).start();
    world.run(LEASE / 2);

    assertThat(scene.view(ALICE, contract).version().lease()).isNotEqualTo(old);
    assertThat(world.chain.ledger.lease(old)).isNull();
    audit();
  }

  @Test
  void aSecondEndThatMissedALowerRateSignsTheClose() {
    int hub = PATH.getFirst();
    Hash contract = open(new Route(List.of(hub), 0, world.height() + 4 * WINDOW, true));
    scene.reprice(hub, 1);
    world.host(BOB).kill();
    world.run(20 * WINDOW);
    world.host(BOB).start();
    world.run(2 * WINDOW);
    assertThat(lease(BOB).term()).isNotEqualTo(lease(hub).term());
    scene.done(scene.clients.ask(ALICE, new Command.Settle(contract, 0L)));
    world.run(8 * WINDOW);

    assertThat(world.chain.ledger.lease(lease(hub).address())).isNull();
    assertThat(scene.view(BOB, contract).payout()).isEqualTo(STAKES.second());
    audit();
  }

  private Hash open(Route route) {
    return scene.done(scene.askToOpen(ALICE, route, STAKES, 2 * LEASE)).contract();
  }

  private LeaseView lease(int party) {
    return world.host(party).leases().getFirst();
  }

  private void audit() {
    world.run(2 * LEASE - world.height());
    scene.audit();
  }
}
