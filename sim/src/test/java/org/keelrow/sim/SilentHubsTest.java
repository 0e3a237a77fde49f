package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.ChannelView;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;

/** A hub leaves a silent hub by itself, and only when the silence is that hub's. */
class SilentHubsTest {
  private static final int HUB = PATH.getFirst();
  private static final int NEXT_HUB = PATH.getLast();
  private static final int WAIT = 24;
  private static final int ROUND = WAIT / 6;

  /** So long that no renewal falls due. */
  private static final int LEASE = 600;

  private final Scene scene = new Scene(1, 40, false, LEASE);
  private final World world = scene.world;

  @BeforeEach
  void lend() {
    scene.open(LEASE / 2);
    bear(WAIT);
    world.run(2 * ROUND);
  }

  @Test
  void aDeadHubIsLeftAfterTheWaitAndItsNeighbourRepaid() {
    world.host(NEXT_HUB).kill();
    world.run(WAIT - 2 * ROUND);
    scene.assertEveryChannelIsOpen();
    assertThat(world.runUntil(4 * ROUND, () -> !scene.channel(HUB, NEXT_HUB).isUsable())).isTrue();
    world.run(WINDOW);
    assertThat(world.host(HUB).views().channel(scene.channel(ALICE, HUB).id()))
        .returns(0, ChannelView::proxies);
    assertThat(world.chain.channels()).filteredOn(channel -> !channel.isUsable()).hasSize(1);
    world.host(NEXT_HUB).start();
    scene.audit();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void anIdleHubIsBorneForTheWholeWaitWhereverBetweenTwoPingsItDies(int blocks) {
    world.run(blocks);
    world.host(NEXT_HUB).kill();
    world.run(WAIT - 1);
    scene.assertEveryChannelIsOpen();
    assertThat(world.runUntil(2 * ROUND + 3, () -> !scene.channel(HUB, NEXT_HUB).isUsable()))
        .isTrue();
  }

  @Test
  void aHubThatIsBackInTimeStartsWithAFullWaitAgain() {
    for (int outage = 0; outage < 3; outage++) {
      world.host(NEXT_HUB).kill();
      world.run(WAIT - 3 * ROUND);
      world.host(NEXT_HUB).start();
      world.run(2 * ROUND);
    }
    scene.assertEveryChannelIsOpen();
  }

  @Test
  void aHubWhoseOwnNetworkIsDownClaimsNothing() {
    Predicate<Wires.Letter> gate = letter -> letter.from() != HUB && letter.to() != HUB;
    world.wires.gates.add(gate);
    world.run(3 * WAIT);
    // Its trader is reached again first.
    world.wires.gates.set(world.wires.gates.indexOf(gate), letter -> letter.from() != NEXT_HUB);
    world.run(WAIT - 2 * ROUND);
    scene.assertEveryChannelIsOpen();
  }

  @Test
  void timeWithAStaleViewDoesNotCount() {
    world.host(HUB).feedFrozenUntil = world.clock.now() + 2L * WAIT * Clock.BLOCK;
    world.run(3 * WAIT);
    scene.assertEveryChannelIsOpen();
  }

  @Test
  void aDeadHubIsLeftAlthoughBothHaveWithdrawnTheirOffers() {
    for (int hub : List.of(HUB, NEXT_HUB)) {
      Profile listed = new Profile(world.plan.nameOf(hub), "simulated:1", Hash.ZERO, null);
      scene.done(scene.clients.ask(hub, new Command.Publish(listed)));
    }
    world.host(NEXT_HUB).kill();
    scene.restart(HUB);
    assertThat(world.runUntil(WAIT + 3 * ROUND, () -> !scene.channel(HUB, NEXT_HUB).isUsable()))
        .isTrue();
  }

  @Test
  void aSleepingTraderDoesNotStopTheWaitWhileAnotherHubAnswers() {
    Route other = new Route(List.of(HUB, Scene.SPARE_HUB), 0, 0, true);
    scene.done(scene.askToOpen(ALICE, other, new Amounts(Scene.STAKE, Scene.STAKE), LEASE / 2));
    world.run(ROUND);
    world.host(ALICE).kill();
    world.host(NEXT_HUB).kill();
    assertThat(world.runUntil(WAIT + 3 * ROUND, () -> !scene.channel(HUB, NEXT_HUB).isUsable()))
        .isTrue();
  }

  @Test
  void aTraderMayStayAway() {
    world.host(ALICE).kill();
    world.run(3 * WAIT);
    scene.assertEveryChannelIsOpen();
  }

  @Test
  void withNoWaitSetAHubIsBorneForEver() {
    bear(0);
    world.host(NEXT_HUB).kill();
    world.run(3 * WAIT);
    scene.assertEveryChannelIsOpen();
  }

  @Test
  void anIdleNeighbourCostsAtMostTwoMessagesInARound() {
    List<Wires.Letter> letters = new ArrayList<>();
    world.wires.readers.add(letters::add);
    world.run(12 * ROUND);
    assertThat(letters)
        .filteredOn(letter -> letter.from() == NEXT_HUB || letter.to() == NEXT_HUB)
        .hasSizeBetween(2, 2 * 12);
  }

  private void bear(int blocks) {
    Policy.Lending lending =
        new Policy.Lending(true, false, In.MAX_CENTS, In.MAX_CENTS, List.of(), 100, blocks);
    Policy policy = new Policy(Policy.DEFAULT.trading(), lending, Policy.DEFAULT.rebalancing());
    scene.done(scene.clients.ask(HUB, new Command.SetPolicy(policy)));
  }
}
