package org.keelrow.sim;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.LeaseMessage;

/** Attacks on what edition 3 allows after a claim on a channel, and on its stubs. */
final class TailCheats {
  private final World world;
  private final Claims claims;
  private final Forgeries forgeries;
  private final Loot loot;
  private final Dice dice;
  private final int cutPercent;
  private final int tearPercent;
  private final Set<Hash> offered = new HashSet<>();

  /** The leases whose complete versions they keep back for good. */
  private final Set<Hash> torn = new HashSet<>();

  /** By sender and receiver. */
  private final Map<List<Integer>, Long> pausedUntil = new HashMap<>();

  TailCheats(World world, Loot loot, Claims claims, Forgeries forgeries) {
    this.world = world;
    this.loot = loot;
    this.claims = claims;
    this.forgeries = forgeries;
    dice = new Dice(Long.rotateLeft(world.plan.seed(), Integer.SIZE));
    cutPercent = dice.oneOf(0, 20, 60);
    tearPercent = dice.oneOf(0, 50, 100);
  }

  /** Sees each letter to or from a cheat, and says whether it may go on now. */
  boolean passes(Wires.Letter letter) {
    if (!hasTail()) {
      return true;
    }
    boolean toVictim = world.plan.isHonest(letter.to());
    switch (letter.message()) {
      case LeaseMessage.Offer offer when toVictim && offered.add(offer.lease()) -> {
        if (MandateCheats.opens(offer.draft()) && dice.percent(cutPercent)) {
          cutBeforeItJoins(letter, offer.terms());
        }
      }
      case LeaseMessage.Signatures(var terms, var signed) when !toVictim -> {
        if (!MandateCheats.opens(signed.version())
            && (dice.percent(tearPercent) || reprices(terms, signed.version()))
            && torn.add(terms.address())) {
          world.clock.after(dice.between(100, Clock.BLOCK), () -> claims.handOff(terms));
        }
      }
      case LeaseMessage.Complete complete when torn.contains(complete.lease()) -> {
        return false;
      }
      default -> {}
    }
    long until = pausedUntil.getOrDefault(List.of(letter.from(), letter.to()), 0L);
    if (until > world.clock.now()) {
      world.clock.at(until, () -> world.wires.deliver(letter));
    }
    return until <= world.clock.now();
  }

  /** Offers stubs that pay either side, and tries to make proxies of them again. */
  void onStatus(Status status) {
    if (hasTail() && status instanceof Status.Lease lease && lease.verdict() == null) {
      LeaseTerms terms = loot.seen.terms(lease.address());
      for (int i = 0; i < 3 && !terms.contract().isZero() && dice.percent(tearPercent); i++) {
        int hop = dice.below(terms.hubs() + 1);
        Side repaid = dice.pick(List.of(Side.values()));
        world.clock.after(
            dice.between(60, Clock.BLOCK - 1), () -> forgeries.changeProxy(terms, hop, repaid));
      }
    }
  }

  /** The ledger deals with the lease while the victim has yet to hear of it. */
  private void cutBeforeItJoins(Wires.Letter offer, LeaseTerms terms) {
    if (dice.percent(75)) {
      claims.claimChannel(dice.pick(terms.channels()));
    }
    pausedUntil.put(List.of(offer.from(), offer.to()), world.clock.now() + 2 * Clock.BLOCK + 100);
    int hop = terms.parties().indexOf(offer.from());
    Item item =
        dice.percent(50) ? new Item.ClaimLease(terms, null) : new Item.FastHandOff(terms, hop);
    world.clock.after(Clock.BLOCK, () -> world.chain.submitNow(offer.from(), item));
  }

  /** A torn term with mandates leaves a stub only if it would change the interest. */
  private boolean reprices(LeaseTerms terms, LeaseVersion version) {
    return version.mandated()
        && loot.seen.versionsOfLease(terms.address()).stream()
                .filter(LeaseVersion::mandated)
                .map(
                    term ->
                        ((LeaseVersion.Active) term)
                            .loans().stream().map(LeaseVersion.Loan::ratePpm).toList())
                .distinct()
                .count()
            > 1;
  }

  private boolean hasTail() {
    return world.chain.ledger.rules().edition().hasTail();
  }
}
