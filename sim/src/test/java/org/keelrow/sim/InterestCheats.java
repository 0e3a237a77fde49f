package org.keelrow.sim;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.message.LeaseMessage;

/**
 * Plots about interest. Hubs undo a lower rate, or spoil the notices of an end that is off. Ends
 * give notices that can hand nothing off, so as to borrow for nothing.
 */
final class InterestCheats {
  private final World world;
  private final Clients clients;
  private final Loot loot;
  private final FastCheats fast;
  private final Dice dice;
  private final int noticePercent;
  private final Set<Hash> unclosed = new HashSet<>();
  private final Set<Hash> undone = new HashSet<>();

  InterestCheats(World world, Clients clients, Loot loot, FastCheats fast) {
    this.world = world;
    this.clients = clients;
    this.loot = loot;
    this.fast = fast;
    dice = new Dice(world.plan.seed() + 29);
    noticePercent = dice.oneOf(0, 0, 5, 50);
  }

  void schedule() {
    for (int hub : world.plan.hubAccounts()) {
      if (!world.plan.isHonest(hub)) {
        var offer = new Profile.Offer(dice.between(1_000, 9_000), 1, In.MAX_CENTS);
        var cheap = new Profile(world.plan.nameOf(hub), "simulated:1", Hash.ZERO, offer);
        world.clock.at(
            dice.between(0, world.plan.tradingBlocks() * Clock.BLOCK / 2),
            () -> clients.ask(hub, new Command.Publish(cheap)));
      }
    }
  }

  /** They sit out closes, and the ends switch off. */
  boolean passes(Wires.Letter letter) {
    if (!(letter.message() instanceof LeaseMessage.Offer offer
        && offer.draft() instanceof LeaseVersion.Closed)) {
      return true;
    }
    if (unclosed.add(offer.terms().address()) && dice.percent(70)) {
      switchOff(offer.terms().parties().getFirst(), 9);
      switchOff(offer.terms().parties().getLast(), 9);
    }
    return false;
  }

  void onBlock(Block block) {
    for (LeaseTerms terms : List.copyOf(loot.seen.leases.values())) {
      if (!undone.contains(terms.address()) && hasBecomeCheaper(terms) && dice.percent(30)) {
        undone.add(terms.address());
        switchOff(terms.parties().getFirst(), dice.oneOf(0, 2, 2));
        submit(terms.parties().get(1), new Item.FastHandOff(terms, dice.below(2)));
      }
    }
    if (dice.percent(noticePercent)) {
      dice.any(List.copyOf(loot.seen.leases.values())).ifPresent(this::giveNotice);
    }
    for (Status status : block.statuses()) {
      if (status instanceof Status.Lease lease
          && lease.verdict() == null
          && loot.seen.leases.get(lease.address()) instanceof LeaseTerms terms
          && !terms.contract().isZero()) {
        onStatus(lease, terms);
      }
    }
  }

  private void onStatus(Status.Lease lease, LeaseTerms terms) {
    int hub = terms.parties().get(1);
    Status.Window window = lease.window();
    if (window == null && lease.unjudged() != null && undone.contains(lease.address())) {
      submit(hub, new Item.ClaimPot(lease.address(), null));
    } else if (window == null && lease.pot() == null) {
      world.clock.after(
          dice.between(1, 3L * world.window() * Clock.BLOCK),
          () ->
              extension(terms)
                  .ifPresent(
                      term -> submit(hub, new Item.HandOff(terms, dice.below(2), term, null))));
    } else if (window != null && window.opened() == world.height()) {
      int position = terms.parties().indexOf(window.sender());
      if (lease.pot() == null && (position == 0 || position > terms.hubs()) && dice.percent(80)) {
        empty(world.chain.channel(terms.channels().get(Math.min(position, terms.hubs()))));
      }
      if (lease.shown() == null && dice.percent(70)) {
        extension(terms)
            .ifPresent(
                term ->
                    world.chain.submitNow(
                        "cheats", new Answer.OnLease(lease.address(), term, List.of())));
      }
    }
  }

  private boolean hasBecomeCheaper(LeaseTerms terms) {
    List<LeaseVersion.Active> all = termsOf(terms);
    return all.size() > 1
        && rateOf(all.getLast()) < rateOf(all.getFirst())
        && extension(terms).isPresent();
  }

  /** Of the first term, for about as long as its mandates allow. It takes every hub to cheat. */
  private Optional<SignedLease> extension(LeaseTerms terms) {
    long lease = world.plan.params().lease();
    return termsOf(terms).stream()
        .limit(1)
        .flatMap(
            first ->
                Stream.of(8, 4, 2, 1)
                    .map(
                        leases ->
                            first.endingAt(
                                Math.max(first.from(), world.height()) + leases * lease)))
        .flatMap(term -> loot.sign(terms, term, 0).stream())
        .findFirst();
  }

  private List<LeaseVersion.Active> termsOf(LeaseTerms terms) {
    return loot.ofLease(terms).stream()
        .map(SignedLease::version)
        .filter(version -> version.mandated() && version.fits(terms))
        .map(LeaseVersion.Active.class::cast)
        .toList();
  }

  private static long rateOf(LeaseVersion.Active term) {
    return term.loans().stream().mapToLong(LeaseVersion.Loan::ratePpm).sum();
  }

  private void giveNotice(LeaseTerms terms) {
    for (int end : List.of(terms.parties().getFirst(), terms.parties().getLast())) {
      submit(end, new Item.LeaseNotice(terms, 0, new Item.Notice.Due(world.height(), List.of())));
    }
  }

  private void empty(Status.Channel channel) {
    if (channel.holds() > 0) {
      Item parking = new Item.FastHandOff(fast.invent(channel, channel.holds(), 0), 0);
      channel.accounts().forEach(side -> submit(side, parking));
    }
  }

  private void switchOff(int end, int windows) {
    long until =
        Math.min(
            world.clock.now() + (long) windows * world.window() * Clock.BLOCK,
            world.plan.blocks() * Clock.BLOCK - 1);
    if (world.plan.weather() == Plan.Weather.STORMY
        && world.plan.isHonest(end)
        && world.clock.now() < until) {
      world.host(end).kill();
      world.clock.at(until, world.host(end)::start);
    }
  }

  private void submit(int sender, Item item) {
    if (world.plan.cheats().contains(sender)
        && world.clock.now() < world.plan.blocks() * Clock.BLOCK) {
      world.chain.submitNow(sender, item);
    }
  }
}
