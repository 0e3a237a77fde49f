package org.keelrow.sim;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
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
  private final Workload workload;
  private final Dice dice;
  private final Loot loot;
  private final Claims claims;
  private final Forgeries forgeries;
  private final Plots plots;
  private final Replays replays;
  private final Underpayments underpayments;
  private final Harassment harassment;
  private final EarlySettlements earlySettlements;
  private final SwitchedAsks switchedAsks;
  private final Informers informers;
  private final TailCheats tail;
  private final ThawCheats thaws;
  private final LoneCheats lone;
  private final MandateCheats mandates;
  private final InterestCheats interest;
  private final PortfolioCheats portfolios;
  private @Nullable RarePlots rare;
  private final int answerPercent;
  private final Map<Line, Long> blockedUntil = new HashMap<>();
  private final Map<Line, Wires.Letter> withheld = new LinkedHashMap<>();
  private final int withholdPercent;
  private final int claimPercent;
  private final int forgePercent;
  private final int hijackPercent;
  private final int sabotagePercent;

  /** Lines whose proposals the cheats now answer themselves. */
  private final Set<Line> hijacked = new HashSet<>();

  /** Until this tick they only collect papers. */
  private final long wakesAt;

  /** The tick at which their parties vanish, and the one after which they do nothing at all. */
  private final long goneAt;

  private final long quietAt;

  Cheats(World world, Clients clients, Workload workload) {
    this.world = world;
    this.workload = workload;
    dice = world.dice.fork();
    loot = new Loot(world);
    claims = new Claims(world, loot);
    forgeries = new Forgeries(world, loot);
    withholdPercent = dice.oneOf(0, 3, 10, 25);
    claimPercent = dice.oneOf(0, 3, 10, 30);
    forgePercent = dice.oneOf(0, 10, 50);
    goneAt = (world.plan.blocks() + dice.oneOf(0, 1, 4) * world.window()) * Clock.BLOCK;
    quietAt = goneAt + (dice.percent(15) ? world.plan.params().lease() * Clock.BLOCK : 0);
    wakesAt = world.plan.isLong() && dice.percent(80) ? dice.between(0, goneAt) : 0;
    plots = new Plots(world, loot, claims, forgeries, quietAt);
    replays = new Replays(world, forgeries);
    underpayments = new Underpayments(world, loot, forgeries);
    harassment = new Harassment(world, clients, loot, forgeries);
    switchedAsks = new SwitchedAsks(world, loot, forgeries, dice.fork());
    earlySettlements = new EarlySettlements(world, loot, forgeries, dice.fork());
    informers = new Informers(world, loot, claims, forgeries);
    tail = new TailCheats(world, loot, claims, forgeries);
    thaws = new ThawCheats(world, loot, claims, forgeries);
    lone = new LoneCheats(world, loot, claims);
    mandates = new MandateCheats(world, loot, claims, forgeries);
    interest = new InterestCheats(world, clients, loot, claims.fast);
    portfolios = new PortfolioCheats(world, loot, forgeries);
    answerPercent = dice.oneOf(0, 60, 100);
    hijackPercent = dice.oneOf(0, 0, 10, 30);
    sabotagePercent = world.plan.weather() == Plan.Weather.STORMY ? dice.oneOf(0, 5, 20) : 0;
  }

  void schedule() {
    if (world.plan.cheats().isEmpty()) {
      return;
    }
    world.wires.gates.add(this::passes);
    world.chain.readers.add(loot.seen::note);
    world.chain.watchers.add(this::onBlock);
    portfolios.schedule(() -> isActive() && !keepsThePeace());
    harassment.schedule();
    informers.schedule();
    if (world.plan.hasInterestPlots()) {
      interest.schedule();
    }
    for (int account : world.plan.cheats()) {
      Host host = world.host(account);
      host.keepers.watching = dice.percent(25);
      host.answers = dice.percent(35);
      if (dice.percent(40)) {
        host.blinkers = Cheats::withoutDisputes;
      }
      if (dice.percent(25)) {
        world.clock.at(dice.between(0, goneAt), () -> rollBackLater(host));
      }
      world.clock.at(dice.percent(15) ? dice.between(0, goneAt) : goneAt, host::retire);
    }
  }

  void addRarePlots() {
    rare = new RarePlots(world, loot, claims);
  }

  boolean isActive() {
    return !world.plan.cheats().isEmpty() && world.clock.now() < quietAt;
  }

  private boolean keepsThePeace() {
    return harassment.needsPeace()
        || (rare != null && rare.needsPeace())
        || world.clock.now() < wakesAt;
  }

  private void onBlock(Block block) {
    if (rare != null && isActive()) {
      soon(rare::onBlock);
    }
    if (!isActive() || keepsThePeace()) {
      return;
    }
    if (dice.percent(claimPercent)) {
      soon(claims::any);
    }
    if (dice.percent(forgePercent)) {
      soon(forgeries::any);
    }
    informers.onBlock();
    thaws.onBlock(block);
    lone.onBlock(block);
    portfolios.onBlock();
    if (world.plan.hasInterestPlots()) {
      interest.onBlock(block);
    }
    soon(mandates::onBlock);
    soon(switchedAsks::step);
    soon(claims.fast::handOffLate);
    if (forgePercent > 0) {
      soon(earlySettlements::propose);
    }
    if (dice.percent(20)) {
      soon(claims::collect);
    }
    for (Status status : block.statuses()) {
      plots.onStatus(status);
      tail.onStatus(status);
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
        soon(() -> forgeries.about(terms));
      }
    }
    if (status instanceof Status.Channel channel && dice.percent(2 * claimPercent)) {
      soon(() -> claims.handOffEveryLeaseOf(channel.id()));
    }
    // A flood opens hundreds of windows in a block, and has no pot.
    if (status instanceof Status.Contract contract && contract.first() != world.plan.outsider()) {
      soon(claims::collect);
    }
    world.clock.after(
        (window.end() - window.opened()) * Clock.BLOCK - dice.oneOf(2, 20, 100),
        () -> {
          if (dice.percent(answerPercent) && (rare == null || !rare.leavesTorn(status))) {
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
    if (rare != null && !rare.passes(letter)) {
      return false;
    }
    if (keepsThePeace()) {
      return harassment.passes(letter);
    }
    replays.onLetter(letter);
    lone.onLetter(letter);
    if (!harassment.passes(letter)
        || !underpayments.passes(letter)
        || !plots.passes(letter)
        || !informers.passes(letter)
        || !tail.passes(letter)
        || (world.plan.hasInterestPlots() && !interest.passes(letter))
        || !claims.fast.passes(letter)) {
      return false;
    }
    if (letter.message() instanceof LeaseMessage.Offer offer && dice.percent(forgePercent / 5)) {
      forgeries.push(offer.terms(), offer.draft());
    }
    Line line = new Line(letter.from(), letter.to(), letter.message().getClass());
    return fromCheat
        ? !world.plan.isHonest(letter.to()) || letsOut(line, letter)
        : letsIn(line, letter);
  }

  /** A refusal keeps the honest party's signature for later, and a blind acceptance never tires. */
  private boolean letsIn(Line line, Wires.Letter letter) {
    if (line.kind != ChannelMessage.Propose.class && line.kind != ContractMessage.Propose.class) {
      return true;
    }
    boolean refuses = dice.percent(hijackPercent);
    if (!refuses && dice.percent(hijackPercent / 2)) {
      hijacked.add(line);
    }
    if (!refuses && !hijacked.contains(line)) {
      return true;
    }
    forgeries.answer(letter, !refuses);
    if (refuses) {
      plots.onRefused(letter);
    }
    return false;
  }

  private boolean letsOut(Line line, Wires.Letter letter) {
    long now = world.clock.now();
    if (now < world.plan.blocks() * Clock.BLOCK && dice.percent(sabotagePercent)) {
      sabotage(world.host(letter.to()), letter.message());
    }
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

  /** Strikes just when its victim is blind, cannot save, or is down. */
  private void sabotage(Host victim, Message message) {
    long now = world.clock.now();
    long ticks =
        Math.min(3L * world.window() * Clock.BLOCK, world.plan.blocks() * Clock.BLOCK - now);
    switch (dice.below(4)) {
      case 0 -> victim.feedFrozenUntil = now + ticks;
      case 1 -> {
        victim.savesStalledUntil = now + ticks;
        victim.receiptsStalledUntil = now + ticks;
      }
      case 2 -> {
        // What it does next reaches one keeper, and may be lost in the restart.
        victim.savesStalledUntil = now + ticks;
        world.clock.after(
            ticks - 1,
            () -> {
              victim.kill();
              victim.start();
            });
      }
      default -> victim.crashAfter(dice.below(4), ticks);
    }
    world.clock.after(dice.between(1, 300), () -> ambush(message));
    if (message instanceof ContractMessage about) {
      world.clock.after(ticks / 2, () -> workload.update(about.contract(), victim.account));
    }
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
