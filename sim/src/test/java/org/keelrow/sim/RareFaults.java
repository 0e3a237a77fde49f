package org.keelrow.sim;

import java.util.List;
import java.util.function.Consumer;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

/** Outages that are aimed at a contract of their own, where random ones would seldom fall. */
final class RareFaults {
  private final World world;
  private final Clients clients;
  private final Dice dice;
  private final int hub;
  private boolean hasPaused;

  RareFaults(World world, Clients clients) {
    this.world = world;
    this.clients = clients;
    dice = new Dice(world.plan.seed() + 31);
    hub = dice.pick(world.plan.hubAccounts());
  }

  void schedule() {
    if (world.plan.weather() == Plan.Weather.STORMY) {
      world.clock.at(1, dice.percent(50) ? this::leaveAHubOwed : this::pauseAsAnEndCloses);
    }
  }

  /** Both ends switch off, and the hub is owed more than its free balance in their channels. */
  private void leaveAHubOwed() {
    long stake =
        world.chain.channels().stream()
            .filter(channel -> channel.joins(0, hub) || channel.joins(1, hub))
            .mapToLong(each -> Math.min(each.deposited().first(), each.deposited().second()))
            .min()
            .orElseThrow();
    whenLent(
        open(stake * 4 / 5),
        lease -> {
          for (int end : List.of(0, 1)) {
            world.host(end).crashAfter(0, ticksOfAtMost(5));
          }
          clients.ask(hub, new Command.HandOff(lease));
        });
  }

  /** The first end has completed a close, which neither its keepers nor its hub have seen. */
  private void pauseAsAnEndCloses() {
    Hash contract = open(1_000_00);
    Host first = world.host(0);
    whenLent(
        contract,
        lease -> {
          first.keepers.watchers.add(
              _ -> {
                if (!hasPaused
                    && first.views().lease(lease) instanceof LeaseView view
                    && view.closed() != null
                    && ticksOfAtMost(10) > first.feedTicks) {
                  hasPaused = true;
                  first.pause(ticksOfAtMost(10) - first.feedTicks);
                }
              });
          clients.ask(0, new Command.Settle(contract, 0L));
        });
  }

  private Hash open(long stake) {
    long maturity = world.plan.blocks() + world.window();
    var params = new BalanceTerms(new Amounts(stake, stake), maturity).toBlob();
    return clients
        .ask(0, new Command.Open(1, BalanceRules.NAME, params, "", Route.via(List.of(hub))))
        .contract();
  }

  private void whenLent(Hash contract, Consumer<Hash> strike) {
    world.clock.every(
        Clock.BLOCK,
        () -> {
          if (ticksOfAtMost(1) < world.window() * Clock.BLOCK) {
            return false;
          }
          if (world.host(0).views().contract(contract) instanceof ContractView view
              && view.isOpened()) {
            strike.accept(view.version().lease());
            return false;
          }
          return true;
        });
  }

  /** Every fault ends in time for the cash-out. */
  private long ticksOfAtMost(int windows) {
    return Math.min(
        (long) windows * world.window() * Clock.BLOCK,
        world.plan.blocks() * Clock.BLOCK - 1 - world.clock.now());
  }
}
