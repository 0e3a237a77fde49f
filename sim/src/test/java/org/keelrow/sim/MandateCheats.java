package org.keelrow.sim;

import java.util.List;
import java.util.stream.IntStream;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Mandate;
import org.keelrow.protocol.message.LeaseMessage;

/** What cheats make of mandates: any deadline with any price that an end has ever signed. */
final class MandateCheats {
  private final World world;
  private final Loot loot;
  private final Claims claims;
  private final Forgeries forgeries;
  private final Dice dice;
  private final int percent;

  MandateCheats(World world, Loot loot, Claims claims, Forgeries forgeries) {
    this.world = world;
    this.loot = loot;
    this.claims = claims;
    this.forgeries = forgeries;
    dice = new Dice(world.plan.seed() + 3);
    percent = dice.oneOf(0, 10, 40);
  }

  /** Whether it is a lease's first term. */
  static boolean opens(LeaseVersion version) {
    return version instanceof LeaseVersion.Active term && term.number() == 1;
  }

  void onBlock() {
    if (loot.seen.leases.isEmpty() || !dice.percent(percent)) {
      return;
    }
    LeaseTerms terms = dice.pick(List.copyOf(loot.seen.leases.values()));
    List<LeaseVersion> prices =
        loot.seen.versionsOfLease(terms.address()).stream().filter(LeaseVersion::mandated).toList();
    if (prices.isEmpty()) {
      return;
    }
    if (dice.percent(15)) {
      mislead(terms);
    } else if (dice.percent(30)) {
      outbid(terms, (LeaseVersion.Active) prices.getLast());
    } else {
      extend(
          terms, (LeaseVersion.Active) (dice.percent(50) ? prices.getLast() : dice.pick(prices)));
    }
  }

  /** Asks the honest hubs for an extension or, if there are none, hands off by one. */
  private void extend(LeaseTerms terms, LeaseVersion.Active price) {
    long lease = world.plan.params().lease();
    long deadline = world.height() + (dice.percent(50) ? lease : dice.between(-lease, 9 * lease));
    LeaseVersion.Active term = price.endingAt(Math.max(price.from(), deadline));
    if (dice.percent(60)) {
      forgeries.push(terms, term);
    }
    loot.sign(terms, term, 0, true)
        .ifPresent(
            complete -> {
              loot.seen.note(new LeaseMessage.Complete(terms, complete));
              if (dice.percent(40)) {
                claims.handOff(terms, complete);
              }
            });
  }

  /** Offers a dearer renewal, which leaves the interest in doubt if it is torn. */
  private void outbid(LeaseTerms terms, LeaseVersion.Active held) {
    long now = world.height();
    List<LeaseVersion.Loan> loans =
        IntStream.range(0, held.loans().size())
            .mapToObj(
                hub ->
                    new LeaseVersion.Loan(
                        held.fineBy(hub, now, terms.total(), Plan.BLOCK_MS), 240_000))
            .toList();
    long deadline = now + world.plan.params().lease();
    forgeries.push(terms, new LeaseVersion.Active(held.number() + 1, now, deadline, loans, true));
  }

  /** A last end replaces its mandate by one that allows only far deadlines. */
  private void mislead(LeaseTerms terms) {
    int end = terms.parties().getLast();
    long far = world.height() + 20L * world.plan.params().lease();
    Mandate mandate = new Mandate(dice.percent(50) ? far : 0, far);
    loot.signature(end, mandate.lastEndDigest(world.network.id(), terms.address()))
        .map(signature -> new Mandate.Signed(mandate, signature))
        .ifPresent(
            signed ->
                forgeries.send(
                    end,
                    terms.parties().get(terms.hubs()),
                    new LeaseMessage.Mandating(terms.address(), signed)));
  }
}
