package org.keelrow.protocol.party.contract;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.command.TokenLimit;

/**
 * Holds one try of a request to its token's limit, and to the policy's guard. A deal is weighed at
 * the moment that the party takes it, so a repeat is never weighed and no other try escapes.
 *
 * @param limit null if the request has none
 */
record TokenDeals(ContractContext c, long request, @Nullable TokenLimit limit) {
  /**
   * @param step null if only the hubs' price changes
   * @param namedPpm the hubs' price that the request accepts, if it names one
   */
  void make(ContractState contract, @Nullable Step step, @Nullable Long namedPpm, Runnable deal) {
    Runnable guarded =
        () -> {
          c.proposals.admitDeal(
              scale -> scale.applyAsLong(Consents.deal(c, contract, step, namedPpm)));
          deal.run();
        };
    if (limit == null) {
      guarded.run();
    } else {
      long cents = limit.scale().applyAsLong(Consents.deal(c, contract, step, namedPpm));
      c.requests.uses.spend(c, limit, request, cents, guarded);
    }
  }

  /** The same for a deal that makes or approves an ask, which is then held to what it counted. */
  void agree(ContractState contract, Step step, @Nullable Long namedPpm, Runnable deal) {
    make(contract, step, namedPpm, deal);
    if (limit != null || c.proposals.isWeighing()) {
      Consents.note(c, contract, step, Consent.By.TOKEN);
    } else if (step.by() == contract.side) {
      Consents.note(c, contract, step, Consent.By.OWNER);
    }
  }
}
