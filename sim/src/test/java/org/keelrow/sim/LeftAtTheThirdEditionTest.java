package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.IssuerOrder;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.rules.Refusal;
import org.opentest4j.MultipleFailuresError;

/** Bugs whose fixes need edition 4, and which a ledger has until it moves there. */
class LeftAtTheThirdEditionTest {
  private static final int LIFE = 60 * WINDOW;
  private static final Edition THIRD = Chain.BOOK.latest().numbered(3);

  private final Scene scene =
      new Scene(
          1,
          false,
          new Params(Plan.BLOCK_MS, 40, WINDOW, 240 * WINDOW, Params.AS_MANY_AS_FIT, 1, 500),
          List.of(),
          THIRD);
  private final World world = scene.world;

  @Test
  @ExpectedToFail(
      value = "caveat-1: edition 3 takes no notice",
      withExceptions = MultipleFailuresError.class)
  void aWithheldStepIsDecidedWhileItsSignerIsOff() {
    Hash contract = scene.open(LIFE);
    world.wires.gates.add(letter -> !(letter.message() instanceof ContractMessage.Propose));
    scene.pay(ALICE, contract, 500);
    switchOffTheEnds();

    assertAll(() -> assertThat(world.chain.claimOn(contract)).isNotNull());
  }

  @Test
  @ExpectedToFail(
      value = "caveat-2: edition 3 takes no notice",
      withExceptions = MultipleFailuresError.class)
  void theInterestStopsThoughTheHubsMissedTheClose() {
    Hash contract = scene.open(LIFE);
    Hash lease = scene.view(ALICE, contract).version().lease();
    world.run(WINDOW);
    world.wires.gates.add(letter -> !(letter.message() instanceof LeaseMessage));
    scene.clients.ask(ALICE, new Command.Settle(contract, 0L));
    switchOffTheEnds();

    assertAll(
        () ->
            assertThat(world.chain.ledger.lease(lease))
                .isNotNull()
                .matches(status -> status.verdict() instanceof Verdict.HandedOff));
  }

  @Test
  @ExpectedToFail(
      value = "lone-9: edition 3 does not say who has lost a bond",
      withExceptions = MultipleFailuresError.class)
  void aHubThatWasOffClosesTheChannelOfACheatThatItsKeepersCaught() {
    int hub = PATH.getFirst();
    int cheat = PATH.getLast();
    int channel = scene.channel(hub, cheat).id();
    scene.open(LIFE);
    scene.open(LIFE);
    world.host(hub).kill();
    world.chain.submitNow(cheat, new Item.WithdrawAlone(channel, 0, 1_000_00, null));
    world.run(2 * WINDOW);
    assertThat(world.chain.balance(cheat).bondsLost()).isPositive();
    world.host(hub).start();
    world.run(12 * WINDOW);

    assertAll(() -> assertThat(world.chain.channel(channel).closed()).isTrue());
  }

  @Test
  @ExpectedToFail(
      value = "tape-3: edition 3 drops that signature in silence",
      withExceptions = MultipleFailuresError.class)
  void aSignatureThatLosesARaceFailsWithTheLedgersCode() {
    Banking banking = new Banking(world, scene.clients);
    int bank = banking.issuer.account();
    world.chain.ledger.adopt(THIRD.naming(List.of(banking.issuer)));
    world.run(2);
    IssuerOrder first = IssuerOrder.issue(bank, ALICE, 100, "IN-1");
    banking.cheat(first);
    scene.done(scene.clients.ask(BOB, Command.ToIssuer.endorse(first)));
    world.run(1);
    Command late = Command.ToIssuer.endorse(IssuerOrder.issue(bank, ALICE, 101, "IN-1"));

    var failed = (Reply.Failed) requireNonNull(scene.ended(scene.clients.ask(ALICE, late)).outcome);
    assertAll(() -> assertThat(failed.code()).isEqualTo(Refusal.WRONG_STATE));
  }

  private void switchOffTheEnds() {
    world.run(1);
    List.of(ALICE, BOB).forEach(end -> world.host(end).kill());
    world.run(5 * WINDOW + 3);
  }
}
