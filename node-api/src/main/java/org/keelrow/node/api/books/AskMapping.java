package org.keelrow.node.api.books;

import org.keelrow.api.v1.ContractAsk;
import org.keelrow.node.api.common.ForwardDoubts;
import org.keelrow.node.api.common.Names;
import org.keelrow.node.api.common.PortfolioMapping;
import org.keelrow.node.api.common.TermsMapping;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.AskEffect;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.MarginRules;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.rules.PortfolioTerms;
import org.keelrow.rules.StandardRules;
import org.keelrow.rules.StripState;
import org.keelrow.rules.StripTerms;

/** Shows an ask with all that it would do, so that nobody has to approve it blind. */
record AskMapping(Names names, Fixings fixings, int blockMs) {
  ContractAsk show(Ask ask, ContractView view) {
    Step step = ask.step();
    ContractAsk.Builder shown =
        ContractAsk.newBuilder()
            .setId(step.id())
            .setBy(TermsMapping.end(step.by()))
            .setKind(ContractAsk.Kind.valueOf(step.kind().name()))
            .setStage(ContractAsk.Stage.valueOf(ask.stage().name()))
            .setGain(step.gain())
            .setExpiry(ask.expiry())
            .setSeenVersion(ask.basis())
            .addAllVia(ask.route().via().stream().map(names::ref).toList())
            .setNeedsDecision(ViewMapping.needsDecision(ask, view));
    if (step.operation().size() > 0) {
      shown.setOperation(TermsMapping.show(view.terms(), step.operation()));
    }
    try {
      if (shown.getNeedsDecision()) {
        shown.setDoubt(doubtOf(step, view));
      }
      return shown.setEffect(effect(step, view)).build();
    } catch (Refused _) {
      // A rejected ask stays in the list, whatever has become of the contract since.
      return shown.build();
    }
  }

  /** Throws if the rules refuse the step. */
  String doubtOf(Step step, ContractView view) {
    if (PortfolioMapping.termsOf(view.terms()) instanceof PortfolioTerms portfolio) {
      return new PortfolioReport(view, portfolio, fixings).doubtOf(step, blockMs);
    }
    StripTerms forward = TermsMapping.forwardOf(view.terms());
    return forward == null ? "" : new ForwardDoubts(forward, fixings).ofAsk(view, step);
  }

  private ContractAsk.Effect effect(Step step, ContractView view) {
    String rules = view.terms().rules();
    AskEffect effect =
        AskEffect.asPublished(
            StandardRules.BOOK.named(rules), view.terms().params(), view.version(), step, fixings);
    boolean settles = step.kind() == Step.Kind.SETTLE;
    long gain = settles ? step.gain() : 0;
    var after = new ContractVersion(view.address(), 0, 0, Hash.ZERO, settles, gain, effect.state());
    StripTerms forward = TermsMapping.forwardOf(view.terms());
    if (forward != null && !settles) {
      long buyers =
          StripState.of(effect.state()).whole().realised()
              - StripState.of(TermsMapping.stateOf(view)).whole().realised();
      gain = forward.first().buyer().pick(buyers, -buyers);
    } else if (StandardRules.BOOK.named(rules) instanceof MarginRules margined && !settles) {
      gain = margined.paid(effect.state()) - margined.paid(TermsMapping.stateOf(view));
    }
    return ContractAsk.Effect.newBuilder()
        .setState(TermsMapping.show(rules, after))
        .setStakes(TermsMapping.split(effect.stakes()))
        .setCollateral(TermsMapping.split(effect.collateral()))
        .setGain(view.side().pick(gain, -gain))
        .setAgainstPublished(effect.gainOf(view.side()))
        .setInterest(step.by() == view.side() ? 0 : view.askInterest().getOrDefault(step.id(), 0L))
        .build();
  }
}
