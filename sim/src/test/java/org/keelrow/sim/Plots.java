package org.keelrow.sim;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Release;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;

/** Attacks of several steps, which random moves would too seldom put in the right order. */
final class Plots {
  private final World world;
  private final Loot loot;
  private final Claims claims;
  private final Forgeries forgeries;
  private final Dice dice;
  private final long until;
  private final int percent;
  private final int closeFirstPercent;
  private final int shortenPercent;
  private final int outlastPercent;

  /** The CLOSED version that was put to a hub before each lease was armed. */
  private final Map<Hash, LeaseVersion> refunds = new HashMap<>();

  private final Set<Hash> shortened = new HashSet<>();
  private final Set<Hash> closedTwice = new HashSet<>();

  /** By sender and receiver. */
  private final Map<List<Integer>, Long> pausedUntil = new HashMap<>();

  Plots(World world, Loot loot, Claims claims, Forgeries forgeries, long until) {
    this.world = world;
    this.loot = loot;
    this.claims = claims;
    this.forgeries = forgeries;
    this.until = until;
    dice = world.dice.fork();
    percent = dice.oneOf(0, 70);
    closeFirstPercent = dice.oneOf(0, 0, 0, 70);
    shortenPercent = dice.oneOf(0, percent);
    outlastPercent = world.plan.weather() == Plan.Weather.STORMY ? dice.oneOf(0, 50) : 0;
  }

  /** Sees each letter to or from a cheat, and says whether it may go on now. */
  boolean passes(Wires.Letter letter) {
    switch (letter.message()) {
      case LeaseMessage.Offer offer when MandateCheats.opens(offer.draft()) ->
          closeFirst(letter, offer);
      case LeaseMessage.Signatures(var terms, var signed)
          when signed.version() instanceof LeaseVersion.Closed -> {
        if (signed.version().equals(refunds.get(terms.address()))) {
          loot.sign(terms, signed.version(), 0)
              .map(complete -> new LeaseMessage.Complete(terms, complete))
              .ifPresent(complete -> forgeries.send(letter.to(), letter.from(), complete));
          return false;
        }
        handOffOnceForgotten(terms);
        closeAgain(letter, terms);
      }
      case LeaseMessage.Complete(var terms, var signed) -> {
        if (MandateCheats.opens(signed.version())
            && dice.percent(shortenPercent)
            && shortened.add(terms.address())) {
          after(1, () -> forgeries.shorten(terms));
        }
        if (signed.version() instanceof LeaseVersion.Active && dice.percent(outlastPercent)) {
          outlast(terms, signed);
        }
        if (signed.version().equals(refunds.get(terms.address()))) {
          return false;
        }
      }
      case LeaseMessage.Releasing releasing -> useOnceExpired(releasing.release());
      default -> {}
    }
    long delay =
        pausedUntil.getOrDefault(List.of(letter.from(), letter.to()), 0L) - world.clock.now();
    if (delay > 0) {
      world.clock.after(delay, () -> world.wires.deliver(letter));
    }
    return delay <= 0;
  }

  /** Has a hub close a lease before it is armed, and arms it once the hub may have forgotten. */
  private void closeFirst(Wires.Letter letter, LeaseMessage.Offer offer) {
    LeaseTerms terms = offer.terms();
    int position = terms.parties().indexOf(letter.to());
    if (!world.plan.isHonest(letter.to())
        || position > terms.hubs()
        || refunds.containsKey(terms.address())
        || !dice.percent(closeFirstPercent)) {
      return;
    }
    LeaseVersion refund =
        new LeaseVersion.Closed(
            terms.stakes().first(), world.height(), Collections.nCopies(terms.hubs(), 0L));
    loot.sign(terms, refund, position + 1)
        .ifPresent(
            signed -> {
              refunds.put(terms.address(), refund);
              pausedUntil.put(List.of(letter.from(), letter.to()), world.clock.now() + 300);
              forgeries.send(letter.from(), letter.to(), offer);
              forgeries.send(
                  terms.parties().get(position + 1),
                  letter.to(),
                  new LeaseMessage.Signatures(terms, signed));
            });
  }

  /**
   * Gets a second CLOSED version before the first is complete, and shows one of them soon after.
   */
  private void closeAgain(Wires.Letter letter, LeaseTerms terms) {
    if (world.plan.isHonest(letter.from())
        && closedTwice.add(terms.address())
        && dice.percent(percent)) {
      long now = world.clock.now();
      pausedUntil.put(List.of(letter.to(), letter.from()), now + 500);
      forgeries.close(terms);
      after(1, () -> claims.claimLease(terms));
      // Only the proxy on the left is paid before the ledger decides.
      int next = terms.parties().indexOf(letter.from()) + 1;
      if (next < terms.parties().size()) {
        pausedUntil.put(List.of(terms.parties().get(next), letter.from()), now + 3 * Clock.BLOCK);
      }
    }
  }

  /**
   * Hands off a closed lease with its longest term, just as the last term ends or once everyone may
   * have forgotten it, also from a closing channel.
   */
  private void handOffOnceForgotten(LeaseTerms terms) {
    List<SignedLease> all =
        loot.ofLease(terms).stream()
            .filter(each -> each.version() instanceof LeaseVersion.Active)
            .toList();
    if (all.isEmpty() || !dice.percent(percent)) {
      return;
    }
    SignedLease longest = Collections.max(all, Comparator.comparingLong(Plots::deadline));
    long wait = deadline(all.getLast()) + dice.oneOf(-1, world.window() + 3) - world.height();
    if (dice.percent(50)) {
      after(wait - 1, () -> terms.channels().forEach(claims::claimChannel));
    }
    after(wait, () -> claims.handOff(terms, longest));
    // The least that the promises assume: only an honest keeper answers, and late.
    for (Host host : world.hosts) {
      host.answers = false;
      host.keepers.late = true;
      host.keepers.watching = world.plan.isHonest(host.account);
    }
  }

  /** Keeps the honest parties down past a deadline, closes their channels and takes what it can. */
  private void outlast(LeaseTerms terms, SignedLease term) {
    long blocks = deadline(term) + 1 - world.height();
    // By the clock, which a paused ledger falls behind.
    if (blocks < 0 || world.clock.now() / Clock.BLOCK + blocks + 1 >= world.plan.blocks()) {
      return;
    }
    after(blocks / 3, () -> world.honest().forEach(Host::kill));
    after(
        blocks - world.window() - 2,
        () -> {
          terms.channels().forEach(claims::claimChannel);
          claims.claimLease(terms);
        });
    after(blocks, claims::collect);
    after(blocks + 1, () -> world.honest().forEach(Host::start));
  }

  /** Keeps a release until it and every later one have expired, however long that is. */
  private void useOnceExpired(Release release) {
    if (dice.percent(percent)) {
      world.clock.after(
          (release.expiry() + 1 - world.height()) * Clock.BLOCK,
          () -> {
            if (loot.seen.releases.stream()
                .filter(other -> other.lease().equals(release.lease()))
                .allMatch(other -> other.expiry() < world.height())) {
              claims.release(release);
            }
          });
    }
  }

  private static long deadline(SignedLease term) {
    return ((LeaseVersion.Active) term.version()).deadline();
  }

  /**
   * Uses a settlement that it has refused: on the ledger once the pot is filled, or by accepting it
   * late.
   */
  void onRefused(Wires.Letter letter) {
    if (letter.message() instanceof ContractMessage.Propose(_, var proposal)
        && proposal.version().settled()
        && dice.percent(percent)) {
      ContractVersion refused = proposal.version();
      LeaseTerms lease = loot.seen.leases.get(refused.lease());
      ContractTerms terms = loot.seen.contracts.get(refused.contract());
      if (lease != null && dice.percent(40)) {
        acceptLate(letter, lease, refused);
      } else if (lease != null && terms != null) {
        claims.handOff(lease);
        after(world.window() + 2L, () -> claims.claimContract(terms, refused));
      }
    }
  }

  /** Closes the lease by the settlement, and only then accepts the version that was to kill it. */
  private void acceptLate(Wires.Letter proposal, LeaseTerms lease, ContractVersion settled) {
    pausedUntil.put(List.of(proposal.to(), proposal.from()), world.clock.now() + 3 * Clock.BLOCK);
    world.clock.after(Clock.BLOCK / 2, () -> forgeries.answer(proposal, true));
    after(1, () -> forgeries.close(lease, lease.splitByGain(settled.gain()).first()));
  }

  /** Asks to settle a frozen contract, to get a release that it can keep. */
  void onStatus(Status status) {
    if (status instanceof Status.Contract frozen && frozen.isFrozen() && dice.percent(percent)) {
      Optional.ofNullable(loot.seen.leases.get(frozen.shown().lease()))
          .ifPresent(lease -> after(1, () -> forgeries.proposeContract(lease, true)));
    }
  }

  private void after(long blocks, Runnable move) {
    if (world.clock.now() + blocks * Clock.BLOCK < until) {
      world.clock.after(blocks * Clock.BLOCK, move);
    }
  }
}
