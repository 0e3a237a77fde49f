package org.keelrow.protocol.party.contract;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.command.TokenLimit;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.core.TokenUses;
import org.keelrow.protocol.rules.Refusal;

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
    boolean isCounted = limit != null || c.proposals.isWeighing();
    // A mark has no record to say that an earlier try came to nothing.
    Hash name =
        isCounted
                && step != null
                && step.by() == contract.side
                && !ContractRepeats.isMark(c, contract, step)
            ? TokenUses.nameOf(contract.address, step.id())
            : null;
    Runnable guarded =
        () -> {
          c.proposals.admitDeal(
              name, scale -> scale.applyAsLong(Consents.deal(c, contract, step, namedPpm)));
          deal.run();
        };
    if (limit == null) {
      guarded.run();
    } else {
      long cents = limit.scale().applyAsLong(Consents.deal(c, contract, step, namedPpm));
      c.requests.uses.spend(c, limit, request, name, cents, guarded);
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

  /**
   * Tells those who wait for a step of this end's that is no mark. Only now is it sure that no
   * signature on a failed one can stand.
   */
  static void resolve(ContractContext c, ContractState contract, long step, Reply reply) {
    c.requests.resolve(step, reply);
    if (reply instanceof Reply.Done) {
      c.requests.uses.onDone(c, contract.address, step);
    } else if (reply instanceof Reply.Failed failed && isOver(contract, step, failed)) {
      c.requests.uses.onFailed(c, contract.address, step);
    }
    c.proposals.dropIfEnded(step);
  }

  /** A repeat's failure is from its record, which a step with a like id may have written. */
  private static boolean isOver(ContractState contract, long step, Reply.Failed failed) {
    StepId id = new StepId(contract.side, step);
    return contract.asks.get(id) == null
        && !contract.inFlight.queue.containsKey(id)
        && (contract.recent.get(id) == null || failed.code() == Refusal.DISPUTED);
  }
}
