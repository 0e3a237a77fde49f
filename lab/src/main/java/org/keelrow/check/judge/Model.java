package org.keelrow.check.judge;

import java.util.HashSet;
import java.util.Set;
import org.keelrow.api.v1.ContractState;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.ForwardPosition;
import org.keelrow.api.v1.Operation;
import org.keelrow.api.v1.Split;
import org.keelrow.api.v1.Terms;

/** The kinds of contract, written from docs/reference/forward.md and the schema's comments. */
record Model(Terms terms, String firstEnd, Fixings fixings) {
  ContractState opened() {
    return terms.hasBalance()
        ? ContractState.newBuilder().setBalance(0).build()
        : stateOf(isStrip() ? strip().start() : forward().start());
  }

  /** The states that a step can lead to. */
  Set<ContractState> after(Set<ContractState> before, Order order) {
    Operation operation = order.request().getUpdate().getOperation();
    Set<ContractState> states = new HashSet<>();
    for (ContractState state : before) {
      if (operation.hasPay()) {
        long paid = order.party().equals(firstEnd) ? -operation.getPay() : operation.getPay();
        states.add(state.toBuilder().setBalance(state.getBalance() + paid).build());
      } else if (isStrip()) {
        strip().after(state.getForward(), operation).ifPresent(held -> states.add(stateOf(held)));
      } else {
        states.add(
            terms.hasBalance() ? state : stateOf(forward().after(state.getForward(), operation)));
      }
    }
    return states;
  }

  /** A state without its version, lease and settlement, and what is foreseen of its months. */
  static ContractState bare(ContractState state) {
    var bare = state.toBuilder().clearVersion().clearLease().clearSettled().clearGain();
    if (state.hasForward()) {
      bare.getForwardBuilder()
          .getMonthsBuilderList()
          .forEach(month -> month.clearMaturity().clearOutcome());
    }
    return bare.build();
  }

  /** As the result of an update shows it. */
  static ContractState withoutMonths(ContractState state) {
    return state.hasForward()
        ? state.toBuilder().setForward(state.getForward().toBuilder().clearMonths()).build()
        : state;
  }

  boolean isOverdrawn(ContractState state) {
    Split stakes = terms.getBalance().getStakes();
    return state.getBalance() < -stakes.getFirst() || state.getBalance() > stakes.getSecond();
  }

  long maturity(ContractState state) {
    if (terms.hasBalance()) {
      return terms.getBalance().getMaturity();
    }
    return isStrip() ? strip().maturity(state.getForward()) : fixings.maturity(terms.getForward());
  }

  /** What the first end gains at maturity. */
  long outcome(ContractState state) {
    if (terms.hasBalance()) {
      return state.getBalance();
    }
    ForwardPosition held = state.getForward();
    long gain = isStrip() ? strip().outcome(held) : forward().outcome(held);
    return terms.getForward().getBuyer() == End.FIRST ? gain : -gain;
  }

  /** Adds the states in which a strip's months that have matured by this height are unwound. */
  Set<ContractState> withMonthsEnded(Set<ContractState> before, long height) {
    Set<ContractState> states = new HashSet<>(before);
    if (isStrip()) {
      for (ContractState state : before) {
        strip().matured(state.getForward(), height).forEach(held -> states.add(stateOf(held)));
      }
    }
    return states;
  }

  private boolean isStrip() {
    return terms.getForward().getLaterCutOffsCount() > 0;
  }

  private ForwardModel forward() {
    return new ForwardModel(terms.getForward(), fixings);
  }

  private StripModel strip() {
    return new StripModel(terms.getForward(), fixings);
  }

  private static ContractState stateOf(ForwardPosition held) {
    return ContractState.newBuilder().setForward(held).build();
  }
}
