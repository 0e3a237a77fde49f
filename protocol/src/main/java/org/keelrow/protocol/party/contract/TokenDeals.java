package org.keelrow.protocol.party.contract;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Deal;
import org.keelrow.protocol.command.HubPrice;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.command.TokenLimit;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.seam.LeaseFacts;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.Refused;

/**
 * Holds one try of a request to its token's limit. A deal is weighed at the moment that the party
 * takes it, so a repeat is never weighed and no other try escapes.
 *
 * @param limit null if the request has none
 */
record TokenDeals(ContractContext c, long request, @Nullable TokenLimit limit) {
  /**
   * @param step null if only the hubs' price changes
   * @param namedPpm the hubs' price that the request accepts, if it names one
   */
  void make(ContractState contract, @Nullable Step step, @Nullable Long namedPpm, Runnable deal) {
    if (limit == null) {
      deal.run();
    } else {
      long cents = limit.scale().applyAsLong(describe(contract, step, namedPpm));
      c.requests.uses.spend(c, limit, request, cents, deal);
    }
  }

  private Deal describe(ContractState contract, @Nullable Step step, @Nullable Long namedPpm) {
    long ratePpm = 0;
    long risePpm = 0;
    long spareBlocks = 0;
    long principal = contract.funding.stakes().total();
    if (contract.side == Side.FIRST) {
      long slackPpm = c.policy().trading().rateRisePpm();
      HubPrice price = HubPrices.of(contract, c.port::lease);
      ratePpm = namedPpm == null ? 0 : namedPpm + slackPpm;
      if (contract.isOpened()) {
        ratePpm = Math.max(ratePpm, HubPrices.limit(c, contract));
        risePpm = namedPpm == null ? 0 : namedPpm - (price == null ? 0 : price.acceptedPpm());
        if (step != null && step.kind() == Step.Kind.MOVE) {
          spareBlocks = 2 * c.margins.stakeWait();
        }
        if (step != null && returnsToHubs(contract, step)) {
          risePpm = ratePpm;
        }
      } else if (namedPpm == null) {
        ratePpm = c.policy().trading().dearestPathPpm();
      }
      // Whatever waits may be done first.
      for (Ask ask : contract.asks.all()) {
        Long named = contract.asks.priceOf(StepId.of(ask.step()));
        ratePpm = Math.max(ratePpm, named == null ? 0 : named + slackPpm);
        principal = Math.max(principal, principalAfter(contract, ask));
      }
    }
    return new Deal(
        contract.terms,
        c.rulesOf(contract),
        contract.side,
        contract.standing(),
        step,
        ratePpm,
        Math.max(0, risePpm),
        spareBlocks,
        principal,
        c.height(),
        c.directory.datedFixings(c.params.blockMs()));
  }

  /** Whether the step starts the interest again, which a hand-off has ended. */
  private boolean returnsToHubs(ContractState contract, Step step) {
    LeaseFacts backing = c.backing(contract);
    return backing != null
        && backing.isHandedOff()
        && switch (step.kind()) {
          case MOVE -> true;
          case APPLY ->
              c.rulesOf(contract).manner(step.operation()) == ContractRules.Manner.NEGOTIATED;
          case SETTLE -> false;
        };
  }

  /** 0 unless it is a move that is agreed to at this end, and that the rules still allow. */
  private long principalAfter(ContractState contract, Ask ask) {
    if (ask.step().kind() != Step.Kind.MOVE
        || (ask.step().by() != contract.side && ask.stage() != Ask.Stage.GRANTED)) {
      return 0;
    }
    try {
      return new ContractSteps(c, contract).needsAfter(ask.step()).total();
    } catch (Refused _) {
      return 0;
    }
  }
}
