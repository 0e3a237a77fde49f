package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.PATH;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.message.LeaseMessage;
import org.opentest4j.AssertionFailedError;

/** A lease's ends come back shortly before the last deadline that they know. */
class LateWakingTest {
  private static final int WINDOW = 12;
  private static final int LEASE = 40 * WINDOW;

  private final Scene scene =
      new Scene(
          1, false, new Params(Plan.BLOCK_MS, 40, WINDOW, LEASE, Params.AS_MANY_AS_FIT, 1, 500));
  private final World world = scene.world;

  private final Hash contract;
  private final long deadline;

  LateWakingTest() {
    contract = scene.open(10 * LEASE);
    world.run(WINDOW);
    SignedLease term = requireNonNull(world.host(ALICE).leases().getFirst().term());
    deadline = ((LeaseVersion.Active) term.version()).deadline();
    List.of(ALICE, BOB).forEach(end -> world.host(end).kill());
  }

  @Test
  void withDeadHubsTheyHandItOffWithFourWindowsLeft() {
    PATH.forEach(hub -> world.host(hub).kill());
    assertTrue(isHandedOffInTime(4 * WINDOW));
  }

  @Test
  void andWithOne() {
    PATH.forEach(hub -> world.host(hub).kill());
    assertTrue(isHandedOffInTime(WINDOW));
  }

  @Test
  void andWithHalfOfOne() {
    PATH.forEach(hub -> world.host(hub).kill());
    assertTrue(isHandedOffInTime(WINDOW / 2));
  }

  @Test
  @ExpectedToFail(
      value = "laggard-2: a waking end first runs for a third of a window",
      withExceptions = AssertionFailedError.class)
  void andWithAQuarter() {
    PATH.forEach(hub -> world.host(hub).kill());
    assertTrue(isHandedOffInTime(WINDOW / 4));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 6, 8, WINDOW})
  void theyKeepOneWhoseHubsAnswerThoughNewsOfItsExtensionIsLate(int blocksLeft) {
    world.wires.gates.add(
        letter -> letter.to() > BOB || !(letter.message() instanceof LeaseMessage.Complete));
    assertFalse(isHandedOffInTime(blocksLeft));
  }

  @Test
  void andWhileTheAnswersMayLieInTheirOwnMail() {
    world.run(deadline - WINDOW - world.height());
    for (int end : List.of(ALICE, BOB)) {
      world.host(end).start();
      world.host(end).mailUnreadUntil = world.clock.now() + 2 * WINDOW * Clock.BLOCK;
    }
    world.run(WINDOW);
    assertFalse(hasAPot());
  }

  /** That is what the rule can cost. */
  @Test
  void aNeedlessHandOffClosesNoChannelAndLosesNoMoney() {
    world.run(deadline - WINDOW - world.height());
    PATH.forEach(hub -> world.host(hub).kill());
    assertTrue(isHandedOffInTime(WINDOW));
    PATH.forEach(hub -> world.host(hub).start());
    world.run(10 * WINDOW);

    scene.done(scene.pay(ALICE, contract, 1));
    scene.assertEveryChannelIsOpen();
    scene.done(scene.clients.ask(ALICE, new Command.Settle(contract, -1L)));
    scene.audit();
  }

  private boolean isHandedOffInTime(int blocksLeft) {
    world.run(deadline - blocksLeft - world.height());
    List.of(ALICE, BOB).forEach(end -> world.host(end).start());
    world.run(blocksLeft);
    return hasAPot();
  }

  private boolean hasAPot() {
    var status = world.host(ALICE).leases().getFirst().status();
    return status != null && status.pot() != null;
  }
}
