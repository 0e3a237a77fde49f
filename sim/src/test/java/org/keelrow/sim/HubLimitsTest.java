package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.Refusal;

/** A hub's caps, its fee reserve and the marks of its channels. */
class HubLimitsTest {
  private static final int HUB = PATH.getFirst();
  private static final int NEXT_HUB = PATH.getLast();
  private static final int LEASE = 100 * WINDOW;
  private static final long FOR_A_CLAIM = 5_01;

  private final Scene scene = new Scene(1, 40, false, LEASE);
  private final World world = scene.world;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void opensThatArriveTogetherStayWithinACapThroughARestart(boolean onward) {
    Policy usual = world.host(HUB).policy;
    long most = usual.lending().budget();
    var cap = new Policy.Cap(onward ? NEXT_HUB : ALICE, 7 * STAKE);
    var lending = new Policy.Lending(true, false, most, most, List.of(cap), 1000);
    set(new Policy(usual.trading(), lending, usual.rebalancing(), usual.trustLimits()));
    List<Clients.Request> opened = burst(12, STAKE);
    assertThat(opened).hasSize(3);
    scene.restart(HUB);
    assertThat(burst(2, STAKE)).isEmpty();
    scene.done(scene.clients.ask(ALICE, new Command.Settle(opened.getFirst().contract(), null)));
    world.run(WINDOW);
    assertThat(burst(2, STAKE)).hasSize(1);
  }

  @Test
  void leasesThatCouldNotPayForTheirHandOffsCountAgainstTheNeighbourAtOnce() {
    assertThat(burst(100, 1)).hasSize(64);
    scene.restart(HUB);
    assertThat(burst(1, 1)).isEmpty();
    assertThat(burst(1, STAKE)).hasSize(1);
  }

  @Test
  void aFirstDepositLeavesTheReserveForItsChannel() {
    long all = world.chain.balance(ALICE).free() - scene.summary(ALICE).feeReserve() - 1_00;
    assertRefused(scene.clients.ask(ALICE, new Command.OpenChannel(BOB, all)));
    Clients.Request open =
        scene.clients.ask(ALICE, new Command.OpenChannel(BOB, all - FOR_A_CLAIM - 1_00));
    assertRefused(scene.clients.ask(ALICE, new Command.Transfer(BOB, 2_00)));
    scene.done(open);
    assertThat(world.chain.balance(ALICE).free())
        .isGreaterThanOrEqualTo(scene.summary(ALICE).feeReserve());
  }

  @Test
  void aWithdrawalOrCloseThatTheAccountCannotPayForIsRefused() {
    var balance = world.chain.balance(ALICE);
    world.chain.submitNow(ALICE, new Item.Transfer(balance.transfers(), BOB, balance.free() - 1));
    world.run(2);
    int channel = scene.channel(ALICE, HUB).id();
    assertRefused(scene.clients.ask(ALICE, new Command.Withdraw(channel, 10_00)));
    assertRefused(scene.clients.ask(ALICE, new Command.CloseChannel(channel, "")));
    scene.assertEveryChannelIsOpen();
  }

  @Test
  void aLowChannelIsFundedOnceTheAccountHasMoney() {
    int channel = scene.channel(ALICE, HUB).id();
    long middle = free(channel);
    scene.done(scene.clients.ask(HUB, new Command.Withdraw(channel, middle - 1_00)));
    long spendable = world.chain.balance(HUB).free() - scene.summary(HUB).feeReserve() - 1;
    scene.done(scene.clients.ask(HUB, new Command.Transfer(BOB, spendable)));
    Policy usual = world.host(HUB).policy;
    var marks = new Policy.Rebalancing(2_00, 2 * middle - 2_00);
    set(new Policy(usual.trading(), usual.lending(), marks, usual.trustLimits()));
    world.run(WINDOW);
    scene.done(scene.clients.ask(BOB, new Command.Transfer(HUB, spendable)));
    world.run(WINDOW);
    assertThat(free(channel)).isGreaterThan(marks.low());
  }

  private long free(int channel) {
    Status.Channel status = world.chain.channel(channel);
    return status
        .deposited()
        .minus(status.withdrawn())
        .of(status.first() == HUB ? Side.FIRST : Side.SECOND);
  }

  private void set(Policy policy) {
    scene.done(scene.clients.ask(HUB, new Command.SetPolicy(policy)));
  }

  /** Those of so many opens at once that are done. */
  private List<Clients.Request> burst(int opens, long stake) {
    Amounts stakes = new Amounts(stake, stake);
    List<Clients.Request> all =
        Stream.generate(() -> scene.askToOpen(ALICE, Route.via(PATH), stakes, LEASE))
            .limit(opens)
            .toList();
    return all.stream().map(scene::ended).filter(Clients.Request::isDone).toList();
  }

  private void assertRefused(Clients.Request request) {
    assertThat(scene.ended(request).outcome)
        .isInstanceOfSatisfying(
            Reply.Failed.class,
            failed -> assertThat(failed.code()).isEqualTo(Refusal.INSUFFICIENT_FUNDS));
  }
}
