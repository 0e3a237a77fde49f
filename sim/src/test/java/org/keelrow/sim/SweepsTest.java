package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.WINDOW;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Policy;

/** What a party sends to its treasury unprompted. */
class SweepsTest {
  private static final long KEEP = 7_000_00;

  private final Scene scene = new Scene(1, 40, false, 600);
  private final World world = scene.world;
  private final int treasury = world.plan.outsider();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, WINDOW})
  void itSweepsOnceWheneverItRestartsAndLeavesTheReserve(int blocks) {
    scene.open(150);
    long before = balance(BOB).free() + balance(treasury).free();
    sweep(Policy.DEFAULT.rebalancing());
    world.run(blocks);
    scene.restart(BOB);
    world.run(4 * WINDOW);

    assertThat(balance(BOB).transfers()).isEqualTo(1);
    long oneExit = world.genesis.params().fee() + world.genesis.params().bond();
    assertThat(balance(BOB).free() - KEEP).isBetween(102 * oneExit, 200 * oneExit);
    assertThat(balance(BOB).free() + balance(treasury).free())
        .isEqualTo(before - world.genesis.params().fee());
  }

  @Test
  void aChannelGetsItsDepositFirst() {
    Status.Channel channel = scene.channel(BOB, PATH.getLast());
    long had = channel.deposited().of(channel.sideOf(BOB));
    long wanted = had + balance(BOB).free() / 2;
    sweep(new Policy.Rebalancing(wanted, wanted));
    world.run(4 * WINDOW);

    assertThat(world.chain.channel(channel.id()).deposited().of(channel.sideOf(BOB)))
        .isEqualTo(wanted);
    assertThat(balance(BOB).free()).isBetween(KEEP, KEEP + 2_000_00);
  }

  private void sweep(Policy.Rebalancing funding) {
    Policy usual = Policy.DEFAULT;
    var sweep = new Policy.Sweep(treasury, KEEP);
    var policy =
        new Policy(usual.trading(), usual.lending(), funding, usual.trustLimits(), sweep, null);
    scene.done(scene.clients.ask(BOB, new Command.SetPolicy(policy)));
  }

  private Status.Balance balance(int account) {
    return world.chain.balance(account);
  }
}
