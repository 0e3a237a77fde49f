package org.keelrow.sim;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.message.LeaseMessage;

/**
 * The cheats' fast hand-offs, which need no signature and so can come in any state of a lease, and
 * their claims on anybody's pots.
 */
final class FastCheats {
  private final World world;
  private final Loot loot;
  private final Claims claims;
  private final Dice dice;

  /** The chance that a hand-off of theirs is a fast one. */
  private final int fastPercent;

  private final int challengePercent;
  private final int parkPercent;

  /** Whether they send each pot of theirs again as soon as it has gone back. */
  private final boolean squats;

  FastCheats(World world, Loot loot, Claims claims, Dice dice) {
    this.world = world;
    this.loot = loot;
    this.claims = claims;
    this.dice = dice;
    fastPercent = dice.oneOf(0, 50, 50, 90);
    challengePercent = dice.oneOf(0, 50, 100);
    parkPercent = dice.oneOf(0, 0, 50);
    squats = dice.percent(25);
    if (world.plan.isOverworked()) {
      world.chain.watchers.add(this::challengeAll);
    } else if (!world.plan.cheats().isEmpty()) {
      world.chain.watchers.add(block -> block.statuses().forEach(this::onStatus));
    }
  }

  boolean isChosen() {
    return dice.percent(fastPercent);
  }

  /** Some first open a window of their own, with the oldest version, to have it judge the pot. */
  void handOff(int sender, LeaseTerms terms, int hop) {
    List<SignedLease> versions = loot.ofLease(terms);
    Item item = new Item.FastHandOff(terms, hop);
    long lastJoin = world.plan.params().lastJoin(terms.armBy());
    if (!versions.isEmpty() && dice.percent(15)) {
      world.chain.submitNow(sender, new Item.ClaimLease(terms, versions.getFirst()));
      later(dice.oneOf(1, world.window() - 1, world.window()), () -> submit(sender, item));
    } else if (world.height() < lastJoin && dice.percent(70)) {
      later(lastJoin - world.height(), () -> submit(sender, item));
    } else {
      submit(sender, item);
    }
  }

  /** Keeps an honest party's signature on a renewal, and hands off. Says if the letter goes on. */
  boolean passes(Wires.Letter letter) {
    if (world.plan.isHonest(letter.from())
        && letter.message() instanceof LeaseMessage.Signatures(var terms, var signed)
        && signed.version() instanceof LeaseVersion.Active term
        && term.number() > 1
        && dice.percent(fastPercent / 4)) {
      squat(terms);
      return false;
    }
    return true;
  }

  /** Hands off just after a lease's last deadline, and again once it may have been forgotten. */
  void handOffLate() {
    for (LeaseTerms terms : List.copyOf(loot.seen.leases.values())) {
      long deadline = lastDeadline(terms);
      long late = world.height() - deadline;
      if (deadline > 0 && (late == 0 || late == world.window() + 2) && isChosen()) {
        squat(terms);
      }
    }
  }

  /** Moves most of a channel's money into the pots of invented leases, some of which never arm. */
  void park(Status.Channel channel) {
    if (!dice.percent(parkPercent)) {
      return;
    }
    int pots = dice.oneOf(1, 1, 3);
    long armBy = dice.percent(20) ? 1_000_000 : 0;
    for (int i = 0; i < pots; i++) {
      long total = Math.max(1, dice.between(channel.holds() * 9 / 10, channel.holds()) / pots);
      cheatAmong(channel.accounts(), new Item.FastHandOff(invent(channel, total, armBy), 0));
    }
  }

  LeaseTerms invent(Status.Channel channel, long total, long armBy) {
    return new LeaseTerms(
        Hash.ZERO,
        List.of(channel.first(), channel.second(), world.plan.outsider()),
        List.of(channel.id(), channel.id()),
        new Amounts(total, 0),
        armBy,
        dice.between(0, 1L << 40));
  }

  private void onStatus(Status status) {
    if (!(status instanceof Status.Lease lease)) {
      return;
    }
    LeaseTerms terms = world.archive.terms(lease.address());
    if (lease.isBeingJudged() && lease.shown() == null && dice.percent(challengePercent)) {
      // The honest party may have forgotten the lease, and then only this is shown.
      later(1, () -> answerWithATerm(terms));
    } else if (lease.unjudged() != null && lease.window() == null) {
      if (dice.percent(challengePercent)) {
        // At once, or when the proxies are gone, or when the lease may have been forgotten.
        long forgotten = lastDeadline(terms) + world.window() + 2 - world.height();
        later(dice.pick(List.of(0L, 0L, 2L, 4L, Math.max(0, forgotten))), () -> challenge(terms));
      }
      if (dice.percent(10)) {
        later(dice.oneOf(0, 2), () -> claims.handOffInFull(terms));
      }
    } else if (lease.potReturned() && lease.pot() == null && lease.verdict() == null) {
      if (squats) {
        squat(terms);
      } else {
        later(0, () -> claims.handOffInFull(terms));
      }
    } else if (squats && terms.contract().isZero() && lease.verdict() != null) {
      park(world.chain.channel(terms.channels().getFirst()));
    }
  }

  /** In one transaction, once the first repayments have been made. */
  private void challengeAll(Block block) {
    int cheat = world.plan.cheats().getFirst();
    List<Item.ClaimPot> all =
        block.statuses().stream()
            .flatMap(
                status ->
                    status instanceof Status.Lease lease
                            && lease.unjudged() != null
                            && lease.window() == null
                        ? Stream.of(new Item.ClaimPot(lease.address(), null))
                        : Stream.empty())
            .toList();
    if (all.size() > 10) {
      world.honest().forEach(host -> host.answers = false);
      later(
          2,
          () ->
              Tx.pack(world.network, cheat, Stamps.keyOf(cheat), world.height() + 99, all)
                  .forEach(tx -> world.chain.submitNow("cheats", tx)));
    }
  }

  private void challenge(LeaseTerms terms) {
    List<SignedLease> versions = loot.ofLease(terms);
    SignedLease shown =
        versions.isEmpty() || dice.percent(30)
            ? null
            : dice.percent(50) ? versions.getFirst() : dice.pick(versions);
    cheatAmong(terms.parties(), new Item.ClaimPot(terms.address(), shown));
  }

  private void answerWithATerm(LeaseTerms terms) {
    dice.any(
            loot.ofLease(terms).stream()
                .filter(signed -> signed.version() instanceof LeaseVersion.Active)
                .toList())
        .ifPresent(
            term ->
                world.chain.submitNow(
                    "cheats", new Answer.OnLease(terms.address(), term, List.of())));
  }

  private void squat(LeaseTerms terms) {
    for (int hop : dice.shuffled(IntStream.rangeClosed(0, terms.hubs()).boxed().toList())) {
      cheatAmong(terms.parties().subList(hop, hop + 2), new Item.FastHandOff(terms, hop));
    }
  }

  private long lastDeadline(LeaseTerms terms) {
    return loot.seen.versionsOfLease(terms.address()).stream()
        .mapToLong(version -> version instanceof LeaseVersion.Active term ? term.deadline() : 0)
        .max()
        .orElse(0);
  }

  private void later(long blocks, Runnable move) {
    world.clock.after(blocks * Clock.BLOCK + dice.between(1, Clock.BLOCK / 2), move);
  }

  private void cheatAmong(List<Integer> entitled, Item item) {
    dice.any(entitled.stream().filter(world.plan.cheats()::contains).toList())
        .ifPresent(sender -> submit(sender, item));
  }

  private void submit(int sender, Item item) {
    world.chain.submitNow(sender, item);
  }
}
