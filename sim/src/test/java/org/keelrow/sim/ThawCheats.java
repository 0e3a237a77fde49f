package org.keelrow.sim;

import java.util.List;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.Thaw;
import org.keelrow.protocol.message.ContractMessage;

/** They freeze contracts at no cost, offer thaws of their own, and use any that they hold late. */
final class ThawCheats {
  private final World world;
  private final Loot loot;
  private final Claims claims;
  private final Forgeries forgeries;
  private final Dice dice;
  private final int percent;

  ThawCheats(World world, Loot loot, Claims claims, Forgeries forgeries) {
    this.world = world;
    this.loot = loot;
    this.claims = claims;
    this.forgeries = forgeries;
    dice = new Dice(Long.rotateLeft(world.plan.seed(), Short.SIZE));
    percent = dice.oneOf(0, 20, 60);
  }

  void onBlock(Block block) {
    if (!world.chain.ledger.rules().edition().hasThaws()) {
      return;
    }
    if (dice.percent(percent / 4)) {
      dice.recent(loot.seen.contracts.values()).ifPresent(this::freezeAtTheLatest);
    }
    if (dice.percent(percent)) {
      dice.any(loot.seen.thaws).ifPresent(thaw -> soon(() -> submit(thaw)));
    }
    for (Status status : block.statuses()) {
      if (status instanceof Status.Contract contract
          && contract.window() == null
          && loot.seen.contracts.get(contract.address()) instanceof ContractTerms terms
          && dice.percent(percent)) {
        soon(contract.thawed() ? () -> useWhatIsOld(terms) : () -> offer(contract));
      }
    }
  }

  private void freezeAtTheLatest(ContractTerms terms) {
    List<Cosigned<ContractVersion>> all = loot.ofContract(terms);
    if (!all.isEmpty()) {
      soon(() -> claims.claimContract(terms, all.getLast().body()));
    }
  }

  private void useWhatIsOld(ContractTerms terms) {
    claims.collect();
    claims.claimContract(terms);
  }

  /** With a number below a withheld step, or good for a later freeze, or for ever. */
  private void offer(Status.Contract frozen) {
    Thaw thaw =
        new Thaw(
            frozen.address(),
            frozen.claimedAt() + dice.oneOf(0, 0, 0, 9),
            frozen.shown().number() + dice.oneOf(1, 1, 200),
            world.height() + dice.oneOf(2, world.window(), 999));
    for (List<Integer> ends : List.of(frozen.accounts(), frozen.accounts().reversed())) {
      Signature signature = forgeries.sign(ends.getFirst(), thaw);
      forgeries.send(
          ends.getFirst(),
          ends.getLast(),
          new ContractMessage.Thawing(world.height(), thaw, signature));
    }
  }

  private void submit(Thaw thaw) {
    ContractTerms terms = loot.seen.contracts.get(thaw.contract());
    if (terms != null) {
      loot.cosign(thaw, terms.first(), terms.second())
          .ifPresent(
              signed ->
                  claims.submit(
                      List.of(terms.first(), terms.second()), new Item.ThawContract(signed)));
    }
  }

  private void soon(Runnable move) {
    world.clock.after(dice.between(1, Clock.BLOCK - 1), move);
  }
}
