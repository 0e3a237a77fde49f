package org.keelrow.protocol.party.contract;

import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.seam.LeaseFacts;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/** Works a contract's state through steps, the same way for the proposer and the acceptor. */
final class ContractSteps {
  private final ContractContext c;
  private final ContractState contract;
  private final ContractRules rules;
  private Hash lease;
  private Amounts stakes;
  private Blob state;
  private boolean settled;
  private long gain;

  /** Whether a step so far has changed the state that the open asks were made on. */
  private boolean changed;

  /** Starts from the held version. */
  ContractSteps(ContractContext c, ContractState contract) {
    this.c = c;
    this.contract = contract;
    rules = c.rulesOf(contract);
    ContractVersion held = contract.versions.held();
    lease = held.lease();
    stakes = contract.funding.stakes();
    state = held.state();
    settled = held.settled();
    gain = held.gain();
  }

  static boolean isMature(ContractContext c, ContractState contract) {
    return c.height() >= Maturities.of(c, contract);
  }

  /** Applies a step, or refuses it and stays as it was. */
  void apply(Step step) {
    Refusal.CONTRACT_ENDED.unless(!settled, "the contract is settled");
    Refusal.WRONG_STATE.unless(
        !lease.isZero() || step.kind() == Step.Kind.MOVE, "the contract is not open yet");
    Ask ask = step.isPathOnly() ? null : contract.asks.get(StepId.of(step));
    AskBases.requireCurrent(ask == null || !(changed || AskBases.isStale(contract, ask)));
    Consents.require(c, contract, step);
    switch (step.kind()) {
      case APPLY -> {
        Blob next = signableAfter(step);
        Refusal.NO_CAPACITY.unless(
            stakes.covers(needs(next)), "the collateral does not cover this");
        requireWithin(contract.margining.limit(), next);
        state = next;
      }
      case SETTLE -> {
        requireCovered(step.gain());
        settled = true;
        gain = step.gain();
      }
      case MOVE -> {
        LeaseFacts target = contract.funding.has(step.lease()) ? c.lease(step.lease()) : null;
        if (target == null || target.isSpent()) {
          throw Refusal.WRONG_STATE.because("the new lease has ended");
        }
        Refusal.NOT_READY.unless(
            HeldProposals.mayName(contract, target), "the new lease does not count yet");
        Refusal.NOT_READY.unless(
            !PayingMoves.isUnderWay(c, contract, state), PayingMoves.UNDER_WAY);
        Blob next = signableAfter(step);
        Refusal.NO_CAPACITY.unless(
            target.terms().stakes().covers(needs(next)), "the new lease is too small");
        requireWithin(contract.margining.limit(), next);
        lease = step.lease();
        stakes = target.terms().stakes();
        state = next;
      }
    }
    changed |= !contract.asks.isEmpty() && AskBases.isChange(c, contract, step);
  }

  /** Refuses a step that could not be signed. A move has no lease yet, and a release no version. */
  void tryOut(Step step) {
    if (step.kind() == Step.Kind.MOVE) {
      long total = needs(signableAfter(step)).total();
      Refusal.INVALID.unless(
          total > 0 && total <= LeaseTerms.MAX_TOTAL, "the collateral is out of range");
    } else if (contract.isFrozen()) {
      requireCovered(step.gain());
    } else {
      apply(step);
    }
  }

  /**
   * Refuses an operation that the rules, or the prices as they are now, do not let this end sign.
   */
  void requireSignable(Step step) {
    signableAfter(step);
  }

  /** Refuses a portfolio's move that would take this end past a limit. No other step can. */
  void requireWithin(long limit, Step step) {
    if (step.kind() == Step.Kind.MOVE && Portfolios.isOne(c, contract)) {
      requireWithin(limit, stateAfter(step));
    }
  }

  /** The stakes that the contract needs after an APPLY or a MOVE. */
  Amounts needsAfter(Step step) {
    return needs(stateAfter(step));
  }

  /** Refuses a step of the other end's unless this end's owner or policy has consented to it. */
  void requireConsent(Step step) {
    Ask ask = contract.asks.get(StepId.of(step));
    boolean agreed = ask != null && step.fulfils(ask.step()) && isAgreed(c, contract, ask);
    // Standing policy does not overrule the owner.
    Refusal.REJECTED.unless(
        ask == null
            ? !AskBases.wasRejected(c, contract, step.id())
            : ask.stage() != Ask.Stage.REJECTED,
        "rejected by this end");
    Side proposer = contract.side.other();
    Blob params = contract.terms.params();
    Refusal.CONTRACT_ENDED.unless(
        step.kind() == Step.Kind.SETTLE || !isMature(c, contract), "the contract has matured");
    switch (step.kind()) {
      case APPLY ->
          Refusal.NEEDS_APPROVAL.unless(
              step.by() == proposer
                  && (agreed
                      || Refused.ifMalformed(
                          () ->
                              rules.manner(step.operation()) != ContractRules.Manner.NEGOTIATED
                                  && rules.isAcceptable(
                                      params,
                                      state,
                                      step.operation(),
                                      c.directory.fixings(),
                                      Trust.markBand(c, contract)))),
              "the other end must approve this");
      case SETTLE ->
          Refusal.REJECTED.unless(
              step.by() == proposer
                  && (agreed
                      || (Contracts.isAtMaturity(step)
                          && !lease.isZero()
                          && isMature(c, contract)
                          && step.gain() == outcome())),
              "not an agreed settlement, nor the outcome at maturity");
      case MOVE ->
          Refusal.REJECTED.unless(
              proposer == Side.FIRST
                  && (agreed || (step.by() == proposer && isPlainMove(contract, step))),
              "not an agreed move");
    }
  }

  /**
   * Whether this end has asked for it, or has granted it, and that still stands. After a pause,
   * mail is read before an ask is found to have expired.
   */
  static boolean isAgreed(ContractContext c, ContractState contract, Ask ask) {
    return (ask.stage() == Ask.Stage.GRANTED || ask.step().by() == contract.side)
        && c.height() <= ContractAsks.lastHeight(c, contract, ask);
  }

  /**
   * A change of path alone needs no approval: it changes nothing that either end can win or lose.
   */
  static boolean isPlainMove(ContractState contract, Step step) {
    return step.isPathOnly() && contract.isOpened();
  }

  /** The gain at maturity, as far as the stakes go. */
  long outcome() {
    long outcome = rules.outcome(contract.terms.params(), state, c.directory.fixings());
    return Math.clamp(outcome, -stakes.first(), stakes.second());
  }

  Amounts stakes() {
    return stakes;
  }

  ContractVersion version(long number) {
    return new ContractVersion(
        contract.address, number, contract.versions.held().number(), lease, settled, gain, state);
  }

  private void requireWithin(long limit, Blob next) {
    Portfolios.requireWithin(limit, c, contract, state, next);
  }

  private void requireCovered(long settledAt) {
    Refusal.INVALID.unless(
        settledAt >= -stakes.first() && settledAt <= stakes.second(),
        "the collateral does not cover this");
    Portfolios.requireWithinLimit(
        c, contract, contract.isFrozen() ? contract.standing().state() : state, settledAt);
  }

  /** What has matured is final, although the rules would let two signatures change it. */
  private Blob signableAfter(Step step) {
    Blob next = stateAfter(step);
    if (lease.isZero()) {
      Portfolios.requireOpenable(c, contract);
    } else if (AskBases.isChange(c, contract, step)) {
      String reopened =
          rules.reopened(contract.terms.params(), state, next, c.directory.fixings(), c.height());
      Refusal.WRONG_STATE.unless(reopened.isEmpty(), reopened);
      Portfolios.requireSignable(c, contract, step, state, next);
    }
    if (!lease.isZero()) {
      PayingMoves.requirePayable(c, contract, step, lease, state, next);
    }
    return next;
  }

  private Blob stateAfter(Step step) {
    Blob params = contract.terms.params();
    if (lease.isZero()) {
      Refusal.INVALID.unless(step.operation().size() == 0, "an open has no operation");
      return Refused.ifMalformed(() -> rules.start(params));
    }
    if (step.isPathOnly()) {
      return state;
    }
    Blob next = Refused.ifMalformed(() -> rules.apply(params, state, step.by(), step.operation()));
    Refusal.INVALID.unless(next.size() <= ContractVersion.MAX_STATE, "the state would be too long");
    return next;
  }

  private Amounts needs(Blob of) {
    return Refused.ifMalformed(() -> rules.stakes(contract.terms.params(), of));
  }
}
