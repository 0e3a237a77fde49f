package org.keelrow.sim;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Policy;

/**
 * Has honest parties sweep their accounts, and reads from the ledger what they swept. The treasury
 * is the accomplice's account, which no client pays.
 */
final class Treasuries {
  /** One party's sweeps. */
  private static final class Swept {
    /** Under each number, the last item that the ledger queued. An earlier one has expired. */
    final Map<Long, Item.Sequenced> queued = new HashMap<>();

    final List<Long> heights = new ArrayList<>();

    long keep;

    /** The most that the account has held since it last used a number. */
    long most;

    long numbersUsed;
    long cents;
  }

  private final World world;
  private final Clients clients;
  private final Dice dice;
  private final Map<Integer, Swept> byParty = new HashMap<>();

  Treasuries(World world, Clients clients) {
    this.world = world;
    this.clients = clients;
    dice = new Dice(world.plan.seed() + 11);
  }

  void schedule() {
    for (Host host : world.honest()) {
      if (dice.percent(70)) {
        Swept swept = new Swept();
        swept.keep = dice.percent(60) ? 0 : dice.between(1, 1_000_000_00);
        swept.most = world.chain.balance(host.account).free();
        byParty.put(host.account, swept);
        world.clock.at(
            dice.between(0, world.plan.tradingBlocks() * Clock.BLOCK / 2),
            () -> begin(host, new Policy.Sweep(world.plan.accomplice(), swept.keep)));
      }
    }
    world.chain.queueReaders.add(this::onQueued);
    world.chain.watchers.add(_ -> byParty.forEach(this::onBlock));
  }

  /** The blocks in which this party swept. */
  List<Long> heights(int account) {
    return byParty.getOrDefault(account, new Swept()).heights;
  }

  long cents(int account) {
    return byParty.getOrDefault(account, new Swept()).cents;
  }

  /** Leaves the rest of the policy as its owner last set it. */
  private void begin(Host host, Policy.Sweep sweep) {
    List<Policy> set =
        clients.requests.stream()
            .filter(request -> request.account == host.account)
            .map(request -> request.command)
            .filter(Command.SetPolicy.class::isInstance)
            .map(command -> ((Command.SetPolicy) command).policy())
            .toList();
    Policy last = set.isEmpty() ? host.policy : set.getLast();
    Policy policy =
        new Policy(
            last.trading(), last.lending(), last.rebalancing(), last.trustLimits(), sweep, null);
    clients.ask(host.account, new Command.SetPolicy(policy));
  }

  private void onQueued(Submission submission) {
    if (submission instanceof Tx tx
        && byParty.get(tx.sender()) instanceof Swept swept
        && tx.items().getFirst() instanceof Item.Sequenced item) {
      swept.queued.put(item.sequence(), item);
    }
  }

  private void onBlock(int account, Swept swept) {
    var balance = world.chain.balance(account);
    if (balance.transfers() > swept.numbersUsed) {
      if (swept.queued.get(swept.numbersUsed) instanceof Item.Transfer transfer
          && transfer.to() == world.plan.accomplice()) {
        Check.SWEEPS_SPARE.that(
            transfer.amount() <= swept.most - swept.keep,
            "%s had at most %d and was to keep %d, and sent %s",
            world.host(account),
            swept.most,
            swept.keep,
            transfer);
        swept.heights.add(world.height());
        swept.cents += transfer.amount();
      }
      swept.numbersUsed = balance.transfers();
      swept.most = 0;
    }
    swept.most = Math.max(swept.most, balance.free());
  }
}
