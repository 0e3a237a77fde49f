package org.keelrow.sim;

import java.util.List;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Policy;

/**
 * Keeps the funding policy at work through a schedule. Owners close their channels and come back
 * with little, hubs have caps and a small share for matches, and they leave hubs that are silent.
 */
final class Newcomers {
  /** Under a quarter of what any party has in a channel of the genesis. */
  static final long FIRST_DEPOSIT = 10_000_00;

  private final World world;
  private final Clients clients;
  private final Dice dice;

  Newcomers(World world, Clients clients) {
    this.world = world;
    this.clients = clients;
    dice = new Dice(world.plan.seed() + 3);
  }

  /** Returns once the first of them are back. */
  void schedule() {
    world.plan.hubAccounts().stream().map(world::host).forEach(this::setPolicy);
    for (Status.Channel channel : world.chain.channels()) {
      int owner = Math.min(channel.first(), channel.second());
      if (!world.plan.isHub(owner) && dice.percent(80)) {
        comeBack(owner, channel.peerOf(owner));
      }
      if (dice.percent(30)) {
        world.clock.after(
            dice.between(0, world.plan.tradingBlocks() * Clock.BLOCK),
            () -> comeBack(owner, channel.peerOf(owner)));
      }
    }
    world.run(3L * world.window());
  }

  private void setPolicy(Host hub) {
    long cap = dice.oneOf(60_000_00, 200_000_00, 2_000_000_00);
    hub.policy =
        new Policy(
            hub.policy.trading(),
            new Policy.Lending(true, false, In.MAX_CENTS, cap, List.of(), 100, 2 * world.window()),
            new Policy.Rebalancing(
                0, 0, List.of(), 500_000_00, dice.oneOf(80_000, 150_000, 250_000), true),
            hub.policy.trustLimits());
    clients.ask(hub.account, new Command.SetPolicy(hub.policy));
  }

  private void comeBack(int owner, int hub) {
    clients.ask(owner, new Command.CloseChannel(newest(owner, hub), ""));
    long closed = (world.window() + 3) * Clock.BLOCK;
    world.clock.after(
        closed, () -> clients.ask(owner, new Command.OpenChannel(hub, FIRST_DEPOSIT)));
    long more = dice.between(20_000_00, 200_000_00);
    world.clock.after(
        closed + 3 * Clock.BLOCK,
        () -> clients.ask(owner, new Command.Deposit(newest(owner, hub), more)));
  }

  private int newest(int one, int other) {
    return world.chain.channels().stream()
        .filter(channel -> channel.joins(one, other))
        .toList()
        .getLast()
        .id();
  }
}
