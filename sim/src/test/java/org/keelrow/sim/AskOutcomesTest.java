package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.WINDOW;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.rules.Refusal;
import org.opentest4j.AssertionFailedError;

/** An approver is told what the asker is told, and an outcome never goes back. */
class AskOutcomesTest {
  private final Scene scene = new Scene(1);
  private final World world = scene.world;

  AskOutcomesTest() {
    scene.done(scene.clients.ask(BOB, new Command.SetPolicy(Policy.DEFAULT)));
  }

  @Test
  void anAskStaysDoneWhileALaterStepDoesNotCountYet() {
    Clients.Request open = scene.askToOpen(3 * LEASE);
    long ask = approveTheLatest();
    Hash contract = scene.done(open).contract();
    boolean[] seenUntold = {false};
    world.wires.gates.add(
        letter -> {
          if (letter.message() instanceof ContractMessage.Accept) {
            seenUntold[0] |= scene.view(BOB, contract).unbooked() != null;
            assertThat(outcome(contract, ask)).isInstanceOf(Reply.Done.class);
            assertThat(outcome(contract, ask + 1)).isNull();
          }
          return true;
        });
    world.run(1);
    for (int n = 0; n < 5; n++) {
      scene.pay(BOB, contract, 1);
      scene.done(scene.pay(ALICE, contract, 1));
    }
    assertThat(seenUntold[0]).isTrue();
  }

  @Test
  void aSettlementThatHasExpiredIsNotDoneByACollectionAtTheSameSplit() {
    assertThat(outcomeOfAnExpiredSettlement())
        .isInstanceOfSatisfying(
            Reply.Failed.class, failed -> assertThat(failed.code()).isEqualTo(Refusal.EXPIRED));
  }

  @Test
  @ExpectedToFail(
      value = "known9-16: the ledger does not say whether a pot was released or collected",
      withExceptions = AssertionFailedError.class)
  void norIsItIfTheAskersWordOfThatIsLost() {
    world.wires.gates.add(
        letter -> !(letter.from() == ALICE && letter.message() instanceof ContractMessage.Deny));
    assertFalse(outcomeOfAnExpiredSettlement() instanceof Reply.Done);
  }

  /** Only the grant arrives this time, so the approver sees the same as in the last test. */
  @Test
  void theApproverIsToldDoneIfTheAskerIs() {
    Hash contract = openAndFreeze();
    world.wires.gates.add(
        letter ->
            !(letter.message() instanceof LeaseMessage.Releasing
                || (letter.from() == ALICE && letter.message() instanceof ContractMessage.Deny)));
    Clients.Request settle = scene.clients.ask(ALICE, new Command.Settle(contract, 0L));
    long ask = approveTheLatest();
    scene.done(settle);
    world.run(WINDOW);

    assertThat(outcome(contract, ask)).isInstanceOf(Reply.Done.class);
  }

  @Test
  void alsoIfItsReleaseLandedWhileItWasOff() {
    Hash contract = openAndFreeze();
    Clients.Request settle = scene.clients.ask(ALICE, new Command.Settle(contract, 0L));
    world.wires.gates.add(
        letter -> {
          boolean releases = letter.message() instanceof LeaseMessage.Releasing;
          if (releases && letter.from() == BOB) {
            world.clock.after(1, () -> world.host(BOB).kill());
          }
          return !releases || letter.from() == BOB;
        });
    long ask = approveTheLatest();
    scene.done(settle);
    assertThat(scene.view(ALICE, contract).reason()).isEqualTo(ContractView.BY_AGREEMENT);
    assertThat(world.height()).isLessThan(LEASE);
    world.run(LEASE + WINDOW - world.height());
    world.host(BOB).start();
    world.run(WINDOW);

    assertThat(outcome(contract, ask)).isInstanceOf(Reply.Done.class);
  }

  private Hash openAndFreeze() {
    Clients.Request open = scene.askToOpen(LEASE);
    approveTheLatest();
    Hash contract = scene.done(open).contract();
    scene.done(scene.clients.ask(ALICE, new Command.Freeze(contract)));
    world.run(LEASE / 4 + 2);
    return contract;
  }

  private @Nullable Reply outcomeOfAnExpiredSettlement() {
    Hash contract = openAndFreeze();
    world.wires.gates.add(
        letter ->
            !(letter.message() instanceof ContractMessage.Grant
                || letter.message() instanceof LeaseMessage.Releasing));
    Clients.Request settle = scene.clients.ask(ALICE, new Command.Settle(contract, 0L));
    long ask = approveTheLatest();
    world.runUntil(2 * LEASE, () -> scene.view(BOB, contract).phase() == ContractView.Phase.ENDED);
    world.run(WINDOW);

    assertThat(scene.ended(settle).outcome)
        .isInstanceOfSatisfying(
            Reply.Failed.class, failed -> assertThat(failed.code()).isEqualTo(Refusal.EXPIRED));
    return outcome(contract, ask);
  }

  private long approveTheLatest() {
    world.run(1);
    Event asked =
        world.host(BOB).events().stream()
            .filter(event -> event.kind() == Event.Kind.APPROVAL_NEEDED)
            .toList()
            .getLast();
    scene.done(scene.clients.ask(BOB, new Command.Decide(asked.subject(), asked.amount(), true)));
    return asked.amount();
  }

  private @Nullable Reply outcome(Hash contract, long ask) {
    return world.host(BOB).views().askOutcome(contract, ask);
  }
}
