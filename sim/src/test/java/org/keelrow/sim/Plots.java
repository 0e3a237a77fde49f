package org.keelrow.sim;

import java.util.List;
import java.util.Optional;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.message.Message;

/** Attacks of several steps, which random moves would too seldom put in the right order. */
final class Plots {
  private final World world;
  private final Loot loot;
  private final Claims claims;
  private final Forgeries forgeries;
  private final Dice dice;
  private final long until;
  private final int percent;

  Plots(World world, Loot loot, Claims claims, Forgeries forgeries, long until) {
    this.world = world;
    this.loot = loot;
    this.claims = claims;
    this.forgeries = forgeries;
    this.until = until;
    dice = world.dice.fork();
    percent = dice.oneOf(0, 70);
  }

  /** Hands off a closed lease once everyone may have forgotten it, also from a closing channel. */
  void onMessage(Message message) {
    if (message instanceof LeaseMessage.Signatures(var terms, var signed)
        && signed.version() instanceof LeaseVersion.Closed) {
      List<SignedLease> all =
          loot.ofLease(terms).stream()
              .filter(each -> each.version() instanceof LeaseVersion.Active)
              .toList();
      if (!all.isEmpty() && dice.percent(percent)) {
        long forgotten =
            ((LeaseVersion.Active) all.getLast().version()).deadline()
                + world.window()
                + 2
                - world.height();
        if (dice.percent(50)) {
          after(forgotten, () -> terms.channels().forEach(claims::claimChannel));
        }
        after(forgotten + 1, () -> claims.handOff(terms, all.getLast()));
      }
    }
  }

  /** Fills the pot, and then shows the settlement that it had refused. */
  void onRefused(Message message) {
    if (message instanceof ContractMessage.Propose(_, var proposal)
        && proposal.version().settled()
        && dice.percent(percent)) {
      ContractVersion refused = proposal.version();
      LeaseTerms lease = loot.seen.leases.get(refused.lease());
      ContractTerms terms = loot.seen.contracts.get(refused.contract());
      if (lease != null && terms != null) {
        claims.handOff(lease);
        after(world.window() + 2L, () -> claims.claimContract(terms, refused));
      }
    }
  }

  /** Asks to settle a frozen contract, to get a release that it can keep. */
  void onStatus(Status status) {
    if (status instanceof Status.Contract frozen
        && frozen.window() == null
        && dice.percent(percent)) {
      Optional.ofNullable(loot.seen.leases.get(frozen.shown().lease()))
          .ifPresent(lease -> after(1, () -> forgeries.proposeContract(lease)));
    }
  }

  private void after(long blocks, Runnable move) {
    if (world.clock.now() + blocks * Clock.BLOCK < until) {
      world.clock.after(blocks * Clock.BLOCK, move);
    }
  }
}
