package org.keelrow.sim;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.rules.BalancePayment;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.StandardRules;

/**
 * A cheat asks to settle, and tries to have the approval cover something else. It replaces the ask
 * under the same id, claims to have seen a version that is still to come, keeps the approval until
 * the state has moved, or pays and takes the payment back by settling.
 */
final class SwitchedAsks {
  private final World world;
  private final Loot loot;
  private final Forgeries forgeries;
  private final Dice dice;
  private final boolean active;
  private final Map<Hash, Step> asked = new HashMap<>();

  SwitchedAsks(World world, Loot loot, Forgeries forgeries, Dice dice) {
    this.world = world;
    this.loot = loot;
    this.forgeries = forgeries;
    this.dice = dice;
    active = dice.percent(20);
  }

  void step() {
    if (!active) {
      return;
    }
    for (ContractTerms terms : List.copyOf(loot.seen.contracts.values())) {
      if (world.plan.isHonest(terms.first()) != world.plan.isHonest(terms.second())
          && dice.percent(50)) {
        loot.ofContract(terms).reversed().stream()
            .limit(1)
            .filter(held -> !held.body().settled() && !held.body().lease().isZero())
            .forEach(held -> step(terms, held.body()));
      }
    }
  }

  private void step(ContractTerms terms, ContractVersion base) {
    Side side = world.plan.isHonest(terms.first()) ? Side.SECOND : Side.FIRST;
    Step open = asked.get(base.contract());
    int move = dice.below(8);
    if (open == null || move == 0) {
      ask(terms, base, side, world.clock.now());
    } else if (move < 3) {
      send(
          terms, side, new ContractMessage.Deny(base.contract(), side, open.id(), Refusal.EXPIRED));
      ask(terms, base, side, open.id());
    } else if (move < 6 || !terms.rules().equals(BalanceRules.NAME)) {
      propose(terms, base, side, List.of(open));
    } else {
      Blob cents = new BalancePayment(dice.between(1, 500_00)).toBlob();
      Step pay = new Step(side, world.clock.now(), Step.Kind.APPLY, cents, 0, Hash.ZERO);
      propose(terms, base, side, move == 6 ? List.of(pay) : List.of(pay, open));
    }
  }

  private void ask(ContractTerms terms, ContractVersion base, Side side, long id) {
    long gain = dice.between(0, 900_00);
    Step step = new Step(side, id, Step.Kind.SETTLE, Blob.EMPTY, gain, Hash.ZERO);
    asked.put(base.contract(), step);
    long expiry = world.height() + world.plan.params().lease() / 2;
    long basis = base.number() + dice.oneOf(0, 0, 0, 1000);
    Ask ask = new Ask(step, Route.ANY, expiry, Ask.Stage.SENT, basis);
    send(terms, side, new ContractMessage.Request(terms, "", ask));
  }

  private void propose(ContractTerms terms, ContractVersion base, Side side, List<Step> steps) {
    Blob state = base.state();
    if (steps.getFirst().kind() == Step.Kind.APPLY) {
      try {
        state =
            StandardRules.BALANCE.apply(terms.params(), state, side, steps.getFirst().operation());
      } catch (Refused nothingLeft) {
        return;
      }
    }
    long number = forgeries.nextNumber(loot.seen.versionsOfContract(base.contract()), side);
    Step last = steps.getLast();
    var version =
        new ContractVersion(
            base.contract(),
            number,
            base.number(),
            base.lease(),
            last.kind() == Step.Kind.SETTLE,
            last.gain(),
            state);
    Signature signature =
        Stamps.keyOf(terms.account(side)).sign(version.digest(world.network.id()));
    if (number > base.number()) {
      send(
          terms,
          side,
          new ContractMessage.Propose(world.height(), new Proposal<>(version, steps, signature)));
    }
  }

  private void send(ContractTerms terms, Side side, ContractMessage message) {
    forgeries.send(terms.account(side), terms.account(side.other()), message);
  }
}
