package org.keelrow.sim;

import java.util.List;
import java.util.function.Consumer;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.message.Objection;
import org.keelrow.protocol.rules.Refusal;

/**
 * What a portfolio's cheating second end does with an honest first end's steps. Each is a gate.
 *
 * @param send delivers the cheat's answers
 */
record MarginStepCheats(World world, Consumer<Wires.Letter> send) {
  /** Ignores the ask for a move, and asks for the same itself, on hubs of its own choice. */
  boolean namesTheHubs(Wires.Letter letter, List<Integer> hubs) {
    if (!(letter.message() instanceof ContractMessage.Request(var terms, String reference, Ask ask))
        || !isCheatedIn(terms.address())
        || letter.from() != terms.first()
        || !changesTheStakes(ask.step())) {
      return true;
    }
    var step =
        new Step(
            Side.SECOND, ~ask.step().id(), Step.Kind.MOVE, ask.step().operation(), 0, Hash.ZERO);
    var own = new Ask(step, Route.via(hubs), ask.expiry(), Ask.Stage.SENT, ask.basis());
    answer(letter, new ContractMessage.Request(terms, reference, own));
    return false;
  }

  /** Lets the lease of each step arm, refuses the version, and withholds the close. */
  boolean leavesUnfinished(Wires.Letter letter) {
    if (letter.message() instanceof ContractMessage.Propose(_, var proposal)
        && world.plan.isHonest(letter.from())
        && isCheatedIn(proposal.version().contract())
        && proposal.changes().stream().anyMatch(MarginStepCheats::changesTheStakes)) {
      answer(
          letter,
          new ContractMessage.Refuse(
              proposal.version().contract(),
              proposal.version().number(),
              List.of(new Objection(0, Refusal.DECLINED))));
      return false;
    }
    return !(letter.message() instanceof LeaseMessage.Offer offer
        && offer.draft() instanceof LeaseVersion.Closed
        && letter.to() == offer.terms().parties().getLast()
        && isCheatedIn(offer.terms().contract()));
  }

  private static boolean changesTheStakes(Step step) {
    return step.kind() == Step.Kind.MOVE && !step.isPathOnly();
  }

  private boolean isCheatedIn(Hash contract) {
    var terms = world.archive.contracts.get(contract);
    return terms != null
        && world.plan.isHonest(terms.first())
        && !world.plan.isHonest(terms.second())
        && PortfolioDesks.isOne(terms);
  }

  private void answer(Wires.Letter letter, ContractMessage message) {
    world.clock.after(30, () -> send.accept(new Wires.Letter(letter.to(), letter.from(), message)));
  }
}
