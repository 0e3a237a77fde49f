package org.keelrow.sim;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.message.LeaseMessage;

/** A first end's plots to pay a hub that has repriced at the lower of its two rates. */
final class Underpayments {
  private final World world;
  private final Loot loot;
  private final Forgeries forgeries;
  private final Dice dice;
  private final int percent;

  /** The version that the cheats put in the place of each lease's renewal. */
  private final Map<Hash, LeaseVersion> substitutes = new HashMap<>();

  Underpayments(World world, Loot loot, Forgeries forgeries) {
    this.world = world;
    this.loot = loot;
    this.forgeries = forgeries;
    dice = world.dice.fork();
    percent = dice.oneOf(0, 80);
  }

  /** Sees each letter to or from a cheat, and says whether it may go on. */
  boolean passes(Wires.Letter letter) {
    return switch (letter.message()) {
      case LeaseMessage.Offer offer when letter.from() == offer.terms().parties().getFirst() ->
          letsOffer(offer.terms(), offer.draft());
      case LeaseMessage.Signatures(var terms, var signed)
          when letter.to() == terms.parties().getFirst() ->
          letsSignatures(terms, signed.version());
      default -> true;
    };
  }

  /** Starts a cheaper renewal as far back as the held term starts. */
  private boolean letsOffer(LeaseTerms terms, LeaseVersion draft) {
    if (draft instanceof LeaseVersion.Active renewal && mayPlot(terms, renewal)) {
      LeaseVersion.Active held = before(terms, renewal);
      if (hasALowerRate(renewal, held) && dice.percent(percent)) {
        substitute(terms, following(terms, held, renewal, held.from(), renewal.number()));
      }
    }
    return !substitutes.containsKey(terms.address());
  }

  /** Keeps a dearer renewal, and later goes on from the held term as if there had been none. */
  private boolean letsSignatures(LeaseTerms terms, LeaseVersion version) {
    if (version.equals(substitutes.get(terms.address()))) {
      loot.sign(terms, version, 0).ifPresent(complete -> announce(terms, complete));
    } else if (version instanceof LeaseVersion.Active renewal && mayPlot(terms, renewal)) {
      LeaseVersion.Active held = before(terms, renewal);
      if (hasALowerRate(held, renewal) && dice.percent(percent)) {
        long wait = dice.between(1, 3);
        long at = Math.min(world.height() + wait, held.deadline());
        LeaseVersion next =
            dice.percent(60)
                ? following(terms, held, renewal, at, renewal.number() + 1)
                : new LeaseVersion.Closed(
                    terms.stakes().first(), at, held.earnedBy(at, terms.total(), Plan.BLOCK_MS));
        substitutes.put(terms.address(), next);
        world.clock.after(wait * Clock.BLOCK, () -> substitute(terms, next));
      }
    }
    return !substitutes.containsKey(terms.address());
  }

  private boolean mayPlot(LeaseTerms terms, LeaseVersion.Active renewal) {
    return !world.plan.isHonest(terms.parties().getFirst())
        && !substitutes.containsKey(terms.address())
        && renewal.fits(terms);
  }

  /** The last term below this one that the cheats can complete, or this one if there is none. */
  private LeaseVersion.Active before(LeaseTerms terms, LeaseVersion.Active renewal) {
    return loot.ofLease(terms).stream()
        .map(SignedLease::version)
        .filter(version -> version.rank() < renewal.rank() && version.fits(terms))
        .map(LeaseVersion.Active.class::cast)
        .reduce(renewal, (_, later) -> later);
  }

  private static boolean hasALowerRate(LeaseVersion.Active one, LeaseVersion.Active other) {
    for (int hub = 0; hub < one.loans().size(); hub++) {
      if (one.loans().get(hub).ratePpm() < other.loans().get(hub).ratePpm()) {
        return true;
      }
    }
    return false;
  }

  /** A renewal's rates and deadline, with the interest of the held term alone up to its start. */
  private static LeaseVersion following(
      LeaseTerms terms,
      LeaseVersion.Active held,
      LeaseVersion.Active renewal,
      long from,
      int number) {
    List<LeaseVersion.Loan> loans = new ArrayList<>();
    for (int hub = 0; hub < terms.hubs(); hub++) {
      long accrued = held.fineBy(hub, from, terms.total(), Plan.BLOCK_MS);
      loans.add(new LeaseVersion.Loan(accrued, renewal.loans().get(hub).ratePpm()));
    }
    return new LeaseVersion.Active(
        number, from, Math.max(from, renewal.deadline()), loans, renewal.mandated());
  }

  private void substitute(LeaseTerms terms, LeaseVersion version) {
    substitutes.put(terms.address(), version);
    forgeries.push(terms, version);
    world.clock.after(Clock.BLOCK, () -> forgeries.push(terms, version));
  }

  private void announce(LeaseTerms terms, SignedLease complete) {
    for (int to : terms.parties()) {
      forgeries.send(terms.parties().getFirst(), to, new LeaseMessage.Complete(terms, complete));
    }
  }
}
