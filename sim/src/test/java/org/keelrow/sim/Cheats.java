package org.keelrow.sim;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.message.Message;

/**
 * The dishonest parties. Each runs the production party, so that it gets deep into the protocol,
 * but together they censor what it sends, lie to it about the ledger, roll back its disk, and use
 * its key behind its back.
 */
final class Cheats {
  /** One kind of message from one party to another. */
  private record Line(int from, int to, Class<?> kind) {}

  private final World world;
  private final Dice dice;
  private final Loot loot;
  private final Claims claims;
  private final Forgeries forgeries;
  private final Map<Line, Long> blockedUntil = new HashMap<>();
  private final Map<Line, Wires.Letter> withheld = new LinkedHashMap<>();
  private final int withholdPercent;
  private final int claimPercent;
  private final int forgePercent;

  /** The tick from which they do nothing at all. */
  private final long goneAt;

  Cheats(World world) {
    this.world = world;
    dice = world.dice.fork();
    loot = new Loot(world);
    claims = new Claims(world, loot);
    forgeries = new Forgeries(world, loot);
    withholdPercent = dice.oneOf(0, 3, 10, 25);
    claimPercent = dice.oneOf(0, 3, 10, 30);
    forgePercent = dice.oneOf(0, 10, 50);
    goneAt = (world.plan.blocks() + dice.oneOf(0, 1, 4) * world.window()) * Clock.BLOCK;
  }

  void schedule() {
    if (world.plan.cheats().isEmpty()) {
      return;
    }
    world.wires.gates.add(this::passes);
    world.chain.readers.add(loot.seen::note);
    world.chain.watchers.add(this::onBlock);
    for (int account : world.plan.cheats()) {
      Host host = world.host(account);
      host.keepers.watching = dice.percent(25);
      if (dice.percent(40)) {
        host.blinkers = Cheats::withoutDisputes;
      }
      if (dice.percent(25)) {
        world.clock.at(dice.between(0, goneAt), () -> rollBackLater(host));
      }
      world.clock.at(dice.percent(15) ? dice.between(0, goneAt) : goneAt, host::retire);
    }
  }

  private boolean isActive() {
    return world.clock.now() < goneAt;
  }

  private void onBlock(Block block) {
    if (!isActive()) {
      return;
    }
    if (dice.percent(claimPercent)) {
      soon(claims::any);
    }
    if (dice.percent(forgePercent)) {
      soon(forgeries::any);
    }
    if (dice.percent(20)) {
      soon(claims::collect);
    }
    for (Status status : block.statuses()) {
      Subject.Dispute dispute = Subject.dispute(status);
      if (dispute != null
          && dispute.window() != null
          && dispute.window().opened() == block.height()) {
        onWindow(status, dispute.window());
      }
    }
  }

  /** Acts early in a window, and again when it is too late for anyone to respond. */
  private void onWindow(Status status, Status.Window window) {
    if (status instanceof Status.Lease lease && dice.percent(forgePercent)) {
      LeaseTerms terms = loot.seen.terms(lease.address());
      if (!terms.contract().isZero()) {
        soon(() -> forgeries.about(terms));
      }
    }
    world.clock.after(
        (window.end() - window.opened()) * Clock.BLOCK - dice.oneOf(2, 20, 100),
        () -> {
          if (dice.percent(40)) {
            claims.answer(status);
          }
          if (dice.percent(70)) {
            List.copyOf(withheld.values()).forEach(world.wires::deliver);
            withheld.clear();
          }
        });
  }

  private boolean passes(Wires.Letter letter) {
    boolean fromCheat = !world.plan.isHonest(letter.from());
    if (!fromCheat && world.plan.isHonest(letter.to())) {
      return true;
    }
    loot.note(letter.message());
    if (!isActive()) {
      return true;
    }
    if (letter.message() instanceof LeaseMessage.Offer offer && dice.percent(forgePercent / 5)) {
      forgeries.push(offer.terms(), offer.draft());
    }
    if (!fromCheat || !world.plan.isHonest(letter.to())) {
      return true;
    }
    Line line = new Line(letter.from(), letter.to(), letter.message().getClass());
    long now = world.clock.now();
    if (blockedUntil.getOrDefault(line, 0L) <= now) {
      if (!dice.percent(withholdPercent)) {
        return true;
      }
      blockedUntil.put(line, now + dice.oneOf(1, 2 * world.window(), 999) * Clock.BLOCK);
      if (dice.percent(60)) {
        world.clock.after(
            dice.oneOf(1, 1, 2 * world.window()) * dice.between(1, Clock.BLOCK),
            () -> ambush(letter.message()));
      }
    }
    withheld.putIfAbsent(line, letter);
    return false;
  }

  /** Disputes the very object whose next signature it is keeping back. */
  private void ambush(Message message) {
    switch (message) {
      case ChannelMessage about -> claims.claimChannel(about.channel());
      case ContractMessage about ->
          Optional.ofNullable(loot.seen.contracts.get(about.contract()))
              .ifPresent(claims::claimContract);
      case LeaseMessage.Signatures about -> disputeLease(about.terms());
      case LeaseMessage.Complete about -> disputeLease(about.terms());
      default -> {}
    }
  }

  private void disputeLease(LeaseTerms terms) {
    if (dice.percent(50)) {
      claims.claimLease(terms);
    } else {
      claims.handOff(terms);
    }
  }

  /** On an old disk the party signs new things under numbers that it has used. */
  private void rollBackLater(Host host) {
    Disk old = host.keepers.disk.copy();
    world.clock.after(
        dice.between(100, 2L * world.window() * Clock.BLOCK),
        () -> {
          host.kill();
          host.keepers.fence();
          host.keepers.disk = old;
          host.start();
        });
  }

  private void soon(Runnable move) {
    world.clock.after(dice.between(1, Clock.BLOCK - 1), move);
  }

  /** A party that sees no dispute goes on signing during it. */
  private static Block withoutDisputes(Block block) {
    List<Status> calm = new ArrayList<>();
    for (Status status : block.statuses()) {
      if (status instanceof Status.Channel c) {
        calm.add(
            new Status.Channel(
                c.id(),
                c.first(),
                c.second(),
                c.nonce(),
                c.deposited(),
                c.withdrawn(),
                c.holds(),
                c.floor(),
                null,
                false,
                0,
                Amounts.NONE));
      } else if (Subject.dispute(status) == null) {
        calm.add(status);
      }
    }
    return new Block(block.height(), block.snapshot(), block.byLane(), calm);
  }
}
