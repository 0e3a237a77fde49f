package org.keelrow.sim;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.crypto.Hash;

/** After each block, a stranger sends every unexpired transaction of the parties again. */
final class Copies {
  private record Claim(int sender, Hash contract) {}

  private final World world;
  private final List<Tx> unexpired = new ArrayList<>();

  /** Those that their senders have made since the contract last thawed. */
  private final Set<Claim> meant = new HashSet<>();

  Copies(World world) {
    this.world = world;
  }

  void schedule() {
    world.chain.copiers.add(this::keep);
    world.chain.watchers.add(this::onBlock);
  }

  private void keep(Submission submission) {
    if (submission instanceof Tx tx && tx.sender() < world.plan.parties()) {
      unexpired.add(tx);
      for (Item item : tx.items()) {
        if (item instanceof Item.ClaimContract claim) {
          meant.add(new Claim(tx.sender(), claim.terms().address()));
        }
      }
    }
  }

  private void onBlock(Block block) {
    block.statuses().forEach(status -> check(status, block.height()));
    unexpired.removeIf(tx -> tx.expiry() <= block.height());
    world.clock.after(1, () -> unexpired.forEach(this::send));
  }

  private void send(Tx copy) {
    if (world.chain.ledger.submit(copy) != null) {
      return;
    }
    world.trace.log("a stranger", "submits", copy);
    for (Item item : copy.items()) {
      if (!world.chain.ledger.rules().edition().itemsActOnce()
          && (item instanceof Item.ClaimLease
              || item instanceof Item.ClaimPot
              || item instanceof Item.ProveProxy)) {
        world.chain.feesOfRepeats.merge(copy.sender(), world.plan.params().fee(), Long::sum);
      }
    }
  }

  private void check(Status status, long height) {
    if (status instanceof Status.Contract contract && contract.noticed() == null) {
      if (contract.thawed()) {
        meant.removeIf(claim -> claim.contract().equals(contract.address()));
      } else if (contract.window() instanceof Status.Window window && window.opened() == height) {
        Check.ACTS_ONCE.that(
            !world.plan.isHonest(window.sender())
                || meant.contains(new Claim(window.sender(), contract.address())),
            "a claim from before a thaw has acted after it: %s",
            contract);
      }
    }
  }
}
