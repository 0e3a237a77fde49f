package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PRICE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.rules.RuleBook;
import org.keelrow.rules.ForwardOperation;
import org.keelrow.rules.StandardRules;

/** An end that starts without the rules of a contract that it holds. */
class MissingRulesTest {
  private static final RuleBook NO_BALANCES =
      new RuleBook(List.of(StandardRules.FORWARD), List.of(StandardRules.FORWARD_2));

  private final Scene scene = new Scene(1);

  @ParameterizedTest
  @ValueSource(ints = {ALICE, BOB})
  void itsOtherContractsGoOnAfterAFreezeThatDecidesItsLastPayment(int end) {
    Hash balance = scene.open(2 * LEASE);
    Hash forward = scene.openForward(2 * LEASE);
    int other = ALICE + BOB - end;
    scene.done(scene.pay(end, balance, 100));
    scene.world.wires.gates.add(
        letter ->
            !(letter.message() instanceof ContractMessage.Accept accept
                && accept.contract().equals(balance)));
    scene.pay(end, balance, 200);
    scene.world.run(1);
    restartWith(NO_BALANCES, end);

    scene.done(scene.clients.ask(other, new Command.Freeze(balance)));
    scene.world.run(3L * Scene.WINDOW);
    assertThat(scene.view(end, balance).phase()).isEqualTo(ContractView.Phase.FROZEN);
    assertThat(scene.gain(end, balance)).isEqualTo(end == BOB ? 300 : -300);
    scene.done(
        scene.clients.ask(
            end, new Command.Update(forward, new ForwardOperation.Mark(PRICE).toBlob())));

    restartWith(StandardRules.BOOK, end);
    scene.audit();
  }

  @ParameterizedTest
  @ValueSource(ints = {ALICE, BOB})
  void itsLeaseIsRenewedAndItIsPaidAtMaturity(int end) {
    Hash balance = scene.open(2 * LEASE);
    scene.done(scene.pay(ALICE, balance, 100));
    restartWith(NO_BALANCES, end);

    scene.world.run(LEASE + LEASE / 2);
    assertThat(scene.transactions()).isZero();
    scene.world.run(2 * LEASE);
    assertThat(scene.view(end, balance).payout())
        .isEqualTo(Scene.STAKE + (end == BOB ? 100 : -100));

    restartWith(StandardRules.BOOK, end);
    scene.audit();
  }

  @ParameterizedTest
  @ValueSource(ints = {ALICE, BOB})
  void itCollectsAloneAtMaturity(int end) {
    Scene scene = new Scene(1, 40, false, 100 * LEASE); // No renewal wakes the lease.
    Hash balance = scene.open(2 * LEASE);
    scene.world.host(ALICE + BOB - end).kill();
    scene.world.host(end).rules = NO_BALANCES;
    scene.restart(end);
    scene.done(scene.clients.ask(end, new Command.Freeze(balance)));
    scene.world.run(2 * LEASE + 2 * Scene.WINDOW);
    assertThat(scene.view(end, balance).payout()).isEqualTo(Scene.STAKE);
  }

  @Test
  void aPaymentWaitsUntilTheRulesAreBack() {
    Hash balance = scene.open(2 * LEASE);
    restartWith(NO_BALANCES, BOB);
    Clients.Request payment = scene.pay(BOB, balance, 100);
    scene.world.run(Scene.WINDOW);
    assertThat(payment.hasEnded()).isFalse();

    restartWith(StandardRules.BOOK, BOB);
    scene.done(payment);
    scene.audit();
  }

  @Test
  void itSurvivesLosingAllRulesInTheMiddleOfAnything() {
    for (long seed = 0; seed < Integer.getInteger("rules.seeds", 60); seed++) {
      Schedule schedule = new Schedule(Plan.of(seed), null);
      World world = schedule.world;
      Workload workload = new Workload(world, schedule.clients);
      new Faults(world).schedule();
      workload.schedule();
      Host end = world.host((int) (seed / 10 % 2));
      world.clock.at(
          new Dice(seed).between(0, world.plan.blocks() * Clock.BLOCK),
          () -> {
            end.rules = new RuleBook(List.of());
            end.kill();
            end.start();
          });
      assertThatCode(() -> world.run(4L * world.plan.params().lease()))
          .as("seed %d", seed)
          .doesNotThrowAnyException();
    }
  }

  private void restartWith(RuleBook rules, int end) {
    scene.world.host(end).rules = rules;
    scene.restart(end);
  }
}
