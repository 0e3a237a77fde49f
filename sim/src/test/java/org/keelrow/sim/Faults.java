package org.keelrow.sim;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

/** Bad luck, by the plan's weather. It keeps within what the promises assume of the keepers. */
final class Faults {
  boolean pausesSleepers = true;

  private final World world;
  private final Dice dice;
  private final Map<List<Integer>, Long> cutUntil = new HashMap<>();
  private final boolean stormy;
  private boolean healed;
  private long crowdedAt;

  Faults(World world) {
    this.world = world;
    dice = world.dice.fork();
    stormy = world.plan.weather() == Plan.Weather.STORMY;
    world.wires.gates.add(this::passes);
    world.chain.watchers.add(block -> block.statuses().forEach(this::answerLate));
  }

  void schedule() {
    if (world.plan.weather() == Plan.Weather.CALM) {
      return;
    }
    world.wires.lossPercent = stormy ? dice.oneOf(0, 5, 25) : dice.oneOf(0, 1, 4);
    world.wires.repeatPercent = dice.oneOf(0, 5, 25);
    world.wires.latePercent = stormy ? dice.oneOf(0, 5, 25) : dice.oneOf(0, 1, 4);
    world.chain.lossPercent = stormy ? dice.oneOf(0, 20) : 0;
    for (Host host : world.hosts) {
      host.saveTicks = stormy ? dice.oneOf(5, 50, 400) : dice.oneOf(5, 30);
      host.feedTicks = stormy ? dice.oneOf(50, 900, 2500) : dice.oneOf(50, 900);
      host.keepers.late = dice.percent(50);
      // The promises ask only that the party or a keeper answers.
      host.answers = dice.percent(70);
    }
    Params params = world.plan.params();
    if (params.blockCap() == 3 && dice.percent(50)) {
      world.chain.readers.add(this::crowdOut);
    }
    for (int i = dice.oneOf(1, 3, 8); i > 0; i--) {
      long at = dice.percent(25) ? 0 : dice.between(0, world.plan.blocks() * Clock.BLOCK - 1);
      world.clock.at(at, () -> strike(dice.pick(world.hosts)));
    }
    if (world.plan.hasPauses()) {
      new Pauses(world).schedule();
    }
    for (Host host : world.hosts) {
      if (host.quorum != null) {
        strikeKeepers(host, host.quorum);
      }
      if ((world.plan.hasSleepers() || (stormy && world.plan.isLong()))
          && host.account < world.plan.traders()
          && dice.percent(80)) {
        sleep(host);
      }
    }
  }

  void heal() {
    world.trace.log("faults", "stop", "");
    healed = true;
    world.wires.lossPercent = 0;
    world.wires.repeatPercent = 0;
    world.wires.latePercent = 0;
    world.chain.lossPercent = 0;
    world.chain.resume();
    for (Host host : world.honest()) {
      host.saveTicks = 5;
      host.feedTicks = 50;
      host.spare();
      host.stopTwin();
      host.start();
    }
  }

  /** It is stopped, or paused with its mail held. Its keepers run elsewhere, and stay awake. */
  private void sleep(Host host) {
    long end = world.plan.blocks() * Clock.BLOCK;
    long from = dice.between(0, world.plan.isLong() && dice.percent(60) ? end / 8 : end / 2);
    long until = dice.between((from + end) / 2, end - 1);
    if (pausesSleepers && (world.plan.seed() / 10 + host.account) % 2 != 0) {
      world.clock.at(from, () -> host.pause(until - from - host.feedTicks));
    } else {
      world.clock.at(from, host::kill);
      world.clock.at(until, host::start);
    }
  }

  /** Often their node dies with them, so that it starts from what they have left. */
  private void strikeKeepers(Host host, Quorum quorum) {
    long end = world.plan.blocks() * Clock.BLOCK;
    for (int i = dice.oneOf(2, 5, 12); i > 0; i--) {
      long at = dice.between(0, end - Clock.BLOCK);
      long ticks =
          Math.min(end - at, Clock.BLOCK * (stormy ? dice.oneOf(1, 1, world.window()) : 1));
      world.clock.at(at, () -> quorum.strike(ticks));
      if (dice.percent(stormy ? 50 : 10)) {
        world.clock.at(at, host::kill);
        world.clock.at(at + dice.between(1, Quorum.TICK), host::start);
      }
    }
  }

  private void strike(Host host) {
    long now = world.clock.now();
    long left = world.plan.blocks() * Clock.BLOCK - now;
    long most = stormy ? dice.oneOf(1, world.window(), world.plan.params().lease()) : 1;
    long ticks = Math.min(left, dice.between(1, most * Clock.BLOCK));
    switch (dice.below(stormy ? 10 : 4)) {
      case 0, 1, 2 -> host.crashAfter(dice.below(dice.oneOf(3, 30)), ticks);
      case 3 -> {
        host.startTwin();
        world.clock.after(ticks, host::stopTwin);
      }
      case 4 -> {
        world.trace.log(host, "has its feed frozen for", ticks);
        host.feedFrozenUntil = now + ticks;
      }
      case 5 -> {
        world.trace.log(host, "has its saves stalled for", ticks);
        host.savesStalledUntil = now + ticks;
      }
      case 6 -> cut(host, now + ticks);
      case 7 -> world.chain.pause(ticks);
      case 8 -> world.hosts.forEach(each -> each.crashAfter(0, ticks));
      default -> world.clock.every(Clock.BLOCK, () -> flood(now + ticks));
    }
  }

  /** Cuts a host off from some of the others, in one direction or both. */
  private void cut(Host host, long until) {
    for (Host other : world.hosts) {
      for (List<Integer> way :
          List.of(List.of(host.account, other.account), List.of(other.account, host.account))) {
        if (dice.percent(70)) {
          cutUntil.put(way, until);
        }
      }
    }
  }

  /** The ends lose each other just as a step is signed, for long enough to freeze its contract. */
  private void partEnds(Wires.Letter letter) {
    if (stormy
        && letter.message() instanceof ContractMessage.Propose(_, var proposal)
        && proposal.version().base() > 0
        && world.chain.ledger.rules().edition().hasThaws()
        && dice.percent(30)) {
      cutUntil.putIfAbsent(
          dice.shuffled(List.of(letter.from(), letter.to())),
          world.clock.now() + 5L * world.window() * Clock.BLOCK);
    }
  }

  private boolean passes(Wires.Letter letter) {
    partEnds(letter);
    return healed
        || cutUntil.getOrDefault(List.of(letter.from(), letter.to()), 0L) <= world.clock.now();
  }

  /** The flood's own answers all come at the last moment, to crowd out everyone else's. */
  private void answerLate(Status status) {
    if (status instanceof Status.Contract contract
        && contract.first() == world.plan.outsider()
        && contract.window() != null
        && contract.shown().number() == 0) {
      ContractVersion next =
          new ContractVersion(contract.address(), 1, 0, Hash.ZERO, false, 0, Blob.EMPTY);
      Hash digest = next.digest(world.network.id());
      Answer answer =
          new Answer.OnContract(
              new Cosigned<>(
                  next,
                  Stamps.keyOf(contract.first()).sign(digest),
                  Stamps.keyOf(contract.second()).sign(digest)));
      world.clock.after(
          world.window() * Clock.BLOCK - 500, () -> world.chain.submitNow("flood", answer));
    }
  }

  /** Fills the ledger with windows about contracts that the outsider makes up. */
  boolean flood(long until) {
    int outsider = world.plan.outsider();
    for (int i = Math.min(8, world.plan.params().blockCap()); i > 0 && !healed; i--) {
      world.chain.submitNow(
          outsider,
          dice.percent(50) ? madeUpClaim() : new Item.PostFixing("noise", i, world.clock.now(), 1));
    }
    return world.clock.now() < until;
  }

  /** Books a whole block's room for answers as a hand-off arrives, so that it has to wait. */
  private void crowdOut(Submission submission) {
    if (!healed
        && crowdedAt < world.height()
        && submission instanceof Tx tx
        && tx.items().getFirst() instanceof Item.HandOff) {
      crowdedAt = world.height();
      int outsider = world.plan.outsider();
      int many = Math.min(250, 6 * world.plan.params().itemsPerTx());
      List<Item> claims = Stream.generate(this::madeUpClaim).limit(many).toList();
      Tx.pack(world.network, outsider, Stamps.keyOf(outsider), world.height() + 1, claims)
          .forEach(packed -> world.chain.send("flood", packed, false));
    }
  }

  private Item madeUpClaim() {
    Hash nonce = new Hash(dice.between(1, Long.MAX_VALUE - 1), 0, 0, 0);
    Blob params = new BalanceTerms(new Amounts(1, 1), 1).toBlob();
    return new Item.ClaimContract(
        new ContractTerms(
            world.plan.outsider(), world.plan.accomplice(), BalanceRules.NAME, params, nonce),
        null);
  }
}
