package org.keelrow.protocol.party.contract;

import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Deal;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.seam.LeaseFacts;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.Refusal;

/**
 * Signs no step that costs more than was counted or shown for it. An ask can wait for a day, and
 * the other end chooses when it is signed, so its {@link StepCost} is worked out again then.
 */
final class Consents {
  private Consents() {}

  /**
   * A step on the contract as it stands now.
   *
   * @param step null if only the hubs' price changes
   * @param namedPpm the hubs' price that the request accepts, if it names one
   */
  static Deal deal(
      ContractContext c, ContractState contract, @Nullable Step step, @Nullable Long namedPpm) {
    return new Deal(
        contract.terms,
        c.rulesOf(contract),
        contract.side,
        contract.standing(),
        step,
        contract.side == Side.FIRST ? loan(c, contract, step, namedPpm) : Deal.Loan.NONE,
        c.height(),
        c.directory.datedFixings(c.params.blockMs()));
  }

  /** Saves with an ask what it can cost now. An open's terms and price already fix its cost. */
  static void note(ContractContext c, ContractState contract, Step step, Consent.By by) {
    if (!contract.standing().lease().isZero()) {
      Deal deal = dealOfAsk(c, contract, step);
      StepCost cost = StepCost.of(deal, c.params);
      contract.asks.consent(
          StepId.of(step),
          new Consent(by, cost.conceded(), cost.interest(), deal.loan().restarts()));
    }
  }

  /** Refuses an ask whose cost has risen, unless trust approved it and has room for the rise. */
  static void require(ContractContext c, ContractState contract, Step step) {
    Ask ask = contract.asks.isEmpty() ? null : contract.asks.get(StepId.of(step));
    Consent given = ask == null ? null : contract.asks.consentTo(StepId.of(step));
    if (ask == null
        || given == null
        || given.by() == Consent.By.OWNER
        || AskBases.isStale(contract, ask)) {
      return;
    }
    StepCost cost = StepCost.of(dealOfAsk(c, contract, ask.step()), c.params);
    // A person agrees to a price, wherever the index goes afterwards.
    long rise =
        Math.max(0, cost.interest() - given.interest())
            + (given.by() == Consent.By.PERSON
                ? 0
                : Math.max(0, cost.conceded() - given.conceded()));
    if (rise == 0) {
      return;
    }
    if (given.by() != Consent.By.POLICY || !Trust.charge(c, contract, 0, rise)) {
      throw Refusal.STALE.because(
          "it can now cost %s more than when it was asked for; look at it and ask again"
              .formatted(Amounts.dollars(rise)));
    }
    note(c, contract, ask.step(), Consent.By.POLICY);
  }

  /** Whether this end has consented to the step's starting the interest again. */
  static boolean coverARestart(ContractState contract, Step step) {
    Consent given = contract.asks.consentTo(StepId.of(step));
    return given != null && given.restarts();
  }

  /**
   * Whether the step would take a handed-off contract back to hubs. One that needs no new lease,
   * and that was asked for before the hand-off, leaves the collateral on the ledger.
   */
  static boolean restarts(ContractContext c, ContractState contract, Step step) {
    LeaseFacts backing = contract.side == Side.FIRST ? c.backing(contract) : null;
    Consent given = contract.asks.consentTo(StepId.of(step));
    return backing != null
        && backing.isHandedOff()
        && switch (step.kind()) {
          case MOVE -> true;
          case APPLY ->
              given != null
                  ? given.restarts()
                  : c.rulesOf(contract).manner(step.operation()) == ContractRules.Manner.NEGOTIATED
                      && !Portfolios.isOne(c, contract);
          case SETTLE -> false;
        };
  }

  /** The owner has accepted another price, which also holds for what the other end has asked. */
  static void onRateAccepted(ContractContext c, ContractState contract) {
    for (Ask ask : contract.asks.all()) {
      Consent given = contract.asks.consentTo(StepId.of(ask.step()));
      if (given != null
          && given.by() == Consent.By.PERSON
          && !AskBases.isStale(contract, ask)
          && given.restarts() == restarts(c, contract, ask.step())) {
        note(c, contract, ask.step(), Consent.By.PERSON);
      }
    }
  }

  private static Deal dealOfAsk(ContractContext c, ContractState contract, Step step) {
    return deal(c, contract, step, contract.asks.priceOf(StepId.of(step)));
  }

  private static Deal.Loan loan(
      ContractContext c, ContractState contract, @Nullable Step step, @Nullable Long namedPpm) {
    Policy.Trading policy = c.policy().trading();
    long ratePpm = contract.isOpened() ? HubPrices.limit(c, contract) : 0;
    long unnamedPpm = contract.isOpened() ? ratePpm : policy.dearestPathPpm();
    long nextPpm =
        namedPpm == null ? unnamedPpm : Math.max(ratePpm, namedPpm + policy.rateRisePpm());
    LongStream leased =
        contract.funding.leases().stream().mapToLong(lease -> c.lease(lease).terms().total());
    LongStream asked =
        contract.isOpened() && nextPpm > ratePpm ? ownersTopUps(c, contract) : LongStream.empty();
    return new Deal.Loan(
        LongStream.concat(leased, asked).max().orElse(0),
        ratePpm,
        nextPpm,
        step != null && restarts(c, contract, step));
  }

  /** What the owner's open asks would borrow. They are not weighed again when the price rises. */
  private static LongStream ownersTopUps(ContractContext c, ContractState contract) {
    return contract.asks.all().stream()
        .filter(ask -> ask.step().kind() == Step.Kind.MOVE && !AskBases.isStale(contract, ask))
        .map(Ask::step)
        .filter(
            move -> {
              Consent given = contract.asks.consentTo(StepId.of(move));
              return given != null && given.by() == Consent.By.OWNER;
            })
        .mapToLong(move -> new ContractSteps(c, contract).needsAfter(move).total());
  }
}
