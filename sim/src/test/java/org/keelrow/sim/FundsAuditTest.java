package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.STAKE;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.rules.Refusal;

/** Errors that a hub's lone withdrawal must not hide from the checks. */
class FundsAuditTest {
  private static final int HUB = PATH.getFirst();
  private static final int WINDOW = 12;
  private static final int LEASE = 80 * WINDOW;

  /** Enough for the hub's reserve, and less than it has withdrawn. */
  private static final long LEFT = 10 * Plan.RESERVE;

  private final Scene scene =
      new Scene(
          1, false, new Params(Plan.BLOCK_MS, 40, WINDOW, LEASE, Params.AS_MANY_AS_FIT, 1, 500));
  private final World world = scene.world;
  private final int id = scene.channel(ALICE, HUB).id();

  @BeforeEach
  void withdrawAlone() {
    var open =
        scene.askToOpen(ALICE, new Route(PATH, 0, 0, true), new Amounts(STAKE, STAKE), LEASE);
    Hash contract = scene.done(open).contract();
    world.run(WINDOW);
    Hash lease = scene.view(ALICE, contract).version().lease();
    world.host(ALICE).kill();
    scene.done(scene.clients.ask(PATH.getLast(), new Command.HandOff(lease)));
    world.run(3 * WINDOW);
    assertThatCode(this::audit).doesNotThrowAnyException();
  }

  @Test
  void aDepositOfACentThatNoClientWasToldOf() {
    putBackACent();

    assertThatThrownBy(this::audit).hasMessageContaining("deposited 1 unasked");
  }

  @Test
  void aPartThatIsPutBackByAHubThatSweepsAndIsNotShort() {
    sweepDownTo(world.chain.balance(HUB).free());
    putBackACent();

    assertThatThrownBy(this::audit).hasMessageContaining("deposited 1 unasked");
  }

  @Test
  void aPartThatIsPutBackByAHubThatHasSweptTheRest() {
    sweepDownTo(world.chain.balance(HUB).free());
    long cents = world.chain.balance(HUB).free() - LEFT;
    world.chain.submitNow(HUB, new Item.Transfer(0, world.plan.accomplice(), cents, "sweep"));
    world.run(1);
    List<Long> sweeps = List.of(world.height());
    putBackACent();

    assertThatThrownBy(() -> new ReplyAudit(world, scene.clients, HUB).run(sweeps))
        .hasMessageContaining("after sweeping them");
  }

  @Test
  void aPartThatIsPutBackByAHubThatThenSweepsTheRest() {
    sweepDownTo(world.chain.balance(HUB).free());
    putBackACent();
    long cents = world.chain.balance(HUB).free() - LEFT;
    world.chain.submitNow(HUB, new Item.Transfer(0, world.plan.accomplice(), cents, "sweep"));
    world.run(1);

    assertThatThrownBy(() -> new ReplyAudit(world, scene.clients, HUB).run(List.of(world.height())))
        .hasMessageContaining("deposited 1 unasked");
  }

  @Test
  void aPartIsEnoughFromAHubWhoseOwnerHasSpentTheRest() {
    long cents = world.chain.balance(HUB).free() - LEFT;
    scene.done(scene.clients.ask(HUB, new Command.Transfer(ALICE, cents, "")));
    putBackACent();

    assertThatCode(this::audit).doesNotThrowAnyException();
  }

  @Test
  void aWithdrawalThatFailedAndWasPaidAsALoneOne() {
    var withdraw = new Command.Withdraw(id, world.host(HUB).withdrawnAlone(id));
    var failed = new Clients.Request(HUB, "planted", withdraw, 0, 0);
    failed.outcome = new Reply.Failed(Refusal.EXPIRED, "too late");
    scene.clients.requests.add(failed);

    assertThatThrownBy(this::audit).hasMessageContaining("reported 0 withdrawals");
  }

  /** The checks take a neighbour to be back unless it is retired. */
  @Test
  void anHonestNeighbourThatNeverRemovesTheProxy() {
    LeaseView lease = world.host(HUB).leases().getFirst();
    CashOut cashOut = new CashOut(world, scene.clients);

    assertThat(cashOut.isWithdrawnForGood(lease)).isFalse();
    world.host(ALICE).retire();
    assertThat(cashOut.isWithdrawnForGood(lease)).isTrue();
  }

  private void sweepDownTo(long keep) {
    Policy usual = world.host(HUB).policy;
    var sweep = new Policy.Sweep(world.plan.accomplice(), keep);
    var policy =
        new Policy(
            usual.trading(),
            usual.lending(),
            usual.rebalancing(),
            usual.trustLimits(),
            sweep,
            null);
    scene.done(scene.clients.ask(HUB, new Command.SetPolicy(policy)));
  }

  private void putBackACent() {
    Status.Channel channel = world.chain.channel(id);
    world.chain.submitNow(
        HUB, new Item.Deposit(id, channel.deposited().of(channel.sideOf(HUB)) + 1));
    world.run(2);
  }

  private void audit() {
    new ReplyAudit(world, scene.clients, HUB).run();
  }
}
