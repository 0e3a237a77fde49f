package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.crypto.Hash;
import org.opentest4j.MultipleFailuresError;

/**
 * What users meet during an upgrade. A simulated block stands for the usual two seconds. How long a
 * restart takes is a given here, as it was measured on one core, so no faster start would show.
 */
class AcrossUpgradesTest {
  private static final Duration RESTART = Duration.ofSeconds(12);

  /** That of the full form of {@code RollingUpgradeTest}. */
  private static final Duration LIMIT = Duration.ofSeconds(10);

  private static final Duration BLOCK = Duration.ofMillis(Params.DEFAULT.blockMs());
  private static final int LEASE = 2000;
  private static final Params PARAMS =
      new Params(Plan.BLOCK_MS, 40, Params.DEFAULT.window(), LEASE, Params.AS_MANY_AS_FIT, 1, 500);

  @Test
  @ExpectedToFail(
      value = "upgrade-pause: nothing serves a node's parties while it restarts with no standby",
      withExceptions = MultipleFailuresError.class)
  void aPaymentToANodeThatRestartsIsDoneWithinTheLimit() {
    Duration took = aPaymentDuringARestart();
    assertAll(() -> assertThat(took).isLessThan(LIMIT));
  }

  @Test
  void itIsDoneWithinTwoBlocksOfTheRestartsEnd() {
    assertThat(aPaymentDuringARestart()).isBetween(RESTART, RESTART.plus(BLOCK.multipliedBy(2)));
  }

  /** An open that nothing disturbs takes a fifth of a block. */
  @ParameterizedTest
  @ValueSource(ints = {ALICE, BOB, 2})
  void anOpenOutlastsARestartThatBeginsAtAnyMoment(int party) {
    for (long ticks = 0; ticks < Clock.BLOCK / 5; ticks += 4) {
      Scene scene = new Scene(1, false, PARAMS);
      scene.world.run(2);
      scene.world.clock.after(ticks, () -> restart(scene, party));
      scene.done(scene.askToOpen(LEASE));
    }
  }

  @Test
  @ExpectedToFail(
      value = "a-lost-unit: its publisher has not yet seen the upgrade from edition 1",
      withExceptions = MultipleFailuresError.class)
  void aValueThatIsPostedJustAfterTheUpgradeKeepsItsUnit() {
    String unit = unitOfAValuePostedAfterTheUpgrade(Clock.BLOCK / 2);
    assertAll(() -> assertThat(unit).isEqualTo("day"));
  }

  @Test
  void itDoesOnceItsPublisherHasSeenThatBlock() {
    assertThat(unitOfAValuePostedAfterTheUpgrade(-Clock.BLOCK / 2)).isEqualTo("day");
  }

  private static String unitOfAValuePostedAfterTheUpgrade(long ticksUntilItIsSeen) {
    Scene scene = new Scene(1, false, PARAMS, List.of(), Edition.FIRST);
    World world = scene.world;
    world.run(1);
    assertThat(world.chain.ledger.adopt(Chain.BOOK.latest())).isTrue();
    world.host(ALICE).feedFrozenUntil = world.clock.now() + 2 * Clock.BLOCK + ticksUntilItIsSeen;
    world.run(2);
    var value = new Command.PostFixings.Value("C7", 100, Scene.PRICE, "day", false);
    scene.done(scene.clients.ask(ALICE, new Command.PostFixings(List.of(value), true, 100)));
    List<Status.Fixing> posted = world.chain.fixings.revisions(ALICE, "C7", 100);
    assertThat(posted).hasSize(1);
    return posted.getFirst().unit();
  }

  private static Duration aPaymentDuringARestart() {
    Scene scene = new Scene(1, false, PARAMS);
    Hash contract = scene.open(LEASE);
    restart(scene, BOB);
    return took(scene.done(scene.pay(ALICE, contract, 1)));
  }

  private static void restart(Scene scene, int account) {
    Host host = scene.world.host(account);
    host.kill();
    scene.world.clock.after(RESTART.dividedBy(BLOCK) * Clock.BLOCK, host::start);
  }

  private static Duration took(Clients.Request request) {
    return BLOCK.multipliedBy(request.endedAt - request.sentAt).dividedBy(Clock.BLOCK);
  }
}
