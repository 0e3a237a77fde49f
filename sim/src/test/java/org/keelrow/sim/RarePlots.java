package org.keelrow.sim;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.message.LeaseMessage;

/** Plots of a cheating end whose steps the other cheats take too, but seldom in this order. */
final class RarePlots {
  private final World world;
  private final Loot loot;
  private final Claims claims;
  private final Dice dice;
  private final boolean isPatient;
  private final Set<Hash> met = new HashSet<>();

  /** The leases whose further versions the first end leaves incomplete. */
  private final Set<Hash> torn = new HashSet<>();

  RarePlots(World world, Loot loot, Claims claims) {
    this.world = world;
    this.loot = loot;
    this.claims = claims;
    dice = new Dice(world.plan.seed() + 37);
    isPatient = dice.percent(50);
  }

  /** Their other moves would mostly end the contract first. */
  boolean needsPeace() {
    return isPatient && world.height() < Math.min(4L * world.window(), world.plan.blocks() / 2);
  }

  /** Sees each letter to or from a cheat, and says whether it may go on. */
  boolean passes(Wires.Letter letter) {
    if (letter.message() instanceof LeaseMessage.Complete(var terms, var signed)
        && signed.version() instanceof LeaseVersion.Active term
        && !world.plan.isHonest(terms.parties().getFirst())
        && term.fits(terms)
        && loot.seen.contracts.get(terms.contract()) instanceof ContractTerms contract
        && !PortfolioDesks.isOne(contract)
        && met.add(terms.address())) {
      long untilArmed = Math.max(1, terms.armBy() + 1 - world.height());
      switch (dice.below(3)) {
        case 0 -> after(untilArmed, () -> tearARenewal(terms, signed, term));
        case 1 -> after(untilArmed, () -> spoilANotice(terms));
        default -> {}
      }
    }
    return !(letter.message() instanceof LeaseMessage.Signatures signatures
        && torn.contains(signatures.terms().address())
        && letter.to() == signatures.terms().parties().getFirst());
  }

  /** Freezes each portfolio once, at no cost, so that it may thaw while there is time to trade. */
  void onBlock() {
    for (ContractTerms terms : List.copyOf(loot.seen.contracts.values())) {
      if (PortfolioDesks.isOne(terms)
          && terms.first() < world.plan.parties()
          && world.host(terms.first()).views().contract(terms.address())
              instanceof ContractView view
          && view.phase() == ContractView.Phase.LIVE
          && met.add(terms.address())) {
        claims.claimContract(terms, view.version());
      }
    }
  }

  /** Whether the cheats show no higher version in its window. */
  boolean leavesTorn(Status status) {
    return status instanceof Status.Lease lease && torn.contains(lease.address());
  }

  /** Has the next term signed, keeps it, and has a pot judged by the one before. */
  private void tearARenewal(LeaseTerms terms, SignedLease signed, LeaseVersion.Active held) {
    int first = terms.parties().getFirst();
    torn.add(terms.address());
    var next =
        new LeaseVersion.Active(
            held.number() + 1, held.from(), held.deadline(), held.loans(), held.mandated());
    var offer = new LeaseMessage.Offer(world.height(), terms, next, 0);
    world.wires.send(new Wires.Letter(first, terms.parties().get(1), offer));
    after(1, () -> world.chain.submitNow(first, new Item.FastHandOff(terms, 0)));
    after(2, () -> world.chain.submitNow(first, new Item.ClaimPot(terms.address(), signed)));
  }

  /** Gives notice, and at the last moment empties the channel that it would hand off from. */
  private void spoilANotice(LeaseTerms terms) {
    int first = terms.parties().getFirst();
    torn.add(terms.address());
    var due = new Item.Notice.Due(world.height(), List.of());
    world.chain.submitNow(first, new Item.LeaseNotice(terms, 0, due));
    after(
        world.window() - 1,
        () -> {
          Status.Channel channel = world.chain.channel(terms.channels().getFirst());
          if (channel.holds() > 0) {
            LeaseTerms parked = claims.fast.invent(channel, channel.holds(), 0);
            world.chain.submitNow(first, new Item.FastHandOff(parked, 0));
          }
        });
  }

  private void after(long blocks, Runnable move) {
    if (world.clock.now() + blocks * Clock.BLOCK < world.plan.blocks() * Clock.BLOCK) {
      world.clock.after(blocks * Clock.BLOCK, move);
    }
  }
}
