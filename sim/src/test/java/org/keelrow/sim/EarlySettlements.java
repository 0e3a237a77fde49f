package org.keelrow.sim;

import java.util.List;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.rules.ForwardState;
import org.keelrow.rules.ForwardTerms;

/**
 * While a forward waits for its publisher, a cheat proposes unasked that it has matured: on the
 * values so far, or at its last mark.
 */
record EarlySettlements(World world, Loot loot, Forgeries forgeries, Dice dice) {
  void propose() {
    for (ContractTerms terms : List.copyOf(loot.seen.contracts.values())) {
      if (ForwardModel.termsOf(terms).isPresent() && dice.percent(30)) {
        ForwardTerms forward = ForwardTerms.of(terms.params());
        if (world.height() >= forward.cutOff() && world.height() <= forward.longStop()) {
          loot.ofContract(terms).reversed().stream()
              .limit(1)
              .filter(held -> !held.body().settled())
              .forEach(held -> propose(terms, forward, held.body()));
        }
      }
    }
  }

  private void propose(ContractTerms terms, ForwardTerms forward, ContractVersion base) {
    if (base.lease().isZero()
        || world.plan.isHonest(terms.first()) == world.plan.isHonest(terms.second())) {
      return;
    }
    Side side = world.plan.isHonest(terms.first()) ? Side.SECOND : Side.FIRST;
    ForwardState state = ForwardState.of(base.state());
    Amounts stakes = state.stakes(forward);
    long wanted =
        dice.percent(70)
            ? new ForwardModel(world, forward).gain(state)
            : state.gainAt(forward, state.mark());
    long gain = Math.clamp(wanted, -stakes.first(), stakes.second());
    long number = forgeries.nextNumber(loot.seen.versionsOfContract(base.contract()), side);
    if (number <= base.number()) {
      return;
    }
    var version =
        new ContractVersion(
            base.contract(), number, base.number(), base.lease(), true, gain, base.state());
    Step step = new Step(side, world.clock.now(), Step.Kind.SETTLE, Blob.EMPTY, gain, Hash.ZERO);
    int cheat = terms.account(side);
    Signature signature = Stamps.keyOf(cheat).sign(version.digest(world.network.id()));
    forgeries.send(
        cheat,
        terms.account(side.other()),
        new ContractMessage.Propose(
            world.height(), new Proposal<>(version, List.of(step), signature)));
  }
}
