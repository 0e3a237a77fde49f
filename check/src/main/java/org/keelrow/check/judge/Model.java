package org.keelrow.check.judge;

import org.keelrow.api.v1.ContractState;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.ForwardPosition;
import org.keelrow.api.v1.Operation;
import org.keelrow.api.v1.Split;
import org.keelrow.api.v1.Terms;

/** The two kinds of contract, written from docs/forward.md and the schema's comments. */
record Model(Terms terms, String firstEnd) {
  ContractState start() {
    ContractState.Builder state = ContractState.newBuilder();
    Forward forward = terms.getForward();
    if (terms.hasBalance()) {
      return state.setBalance(0).build();
    }
    state
        .getForwardBuilder()
        .setLots(forward.getLots())
        .setMark(forward.getPrice())
        .setBuyerCollateral(forward.getBuyerCollateral())
        .setSellerCollateral(forward.getSellerCollateral());
    return state.build();
  }

  /** A state without its version, lease and settlement. */
  static ContractState bare(ContractState state) {
    return state.toBuilder().clearVersion().clearLease().clearSettled().clearGain().build();
  }

  ContractState after(ContractState before, Order order) {
    Operation operation = order.request().getUpdate().getOperation();
    ContractState.Builder state = before.toBuilder();
    switch (operation.getKindCase()) {
      case PAY ->
          state.setBalance(
              before.getBalance()
                  + (order.party().equals(firstEnd) ? -operation.getPay() : operation.getPay()));
      case MARK -> state.getForwardBuilder().setMark(operation.getMark());
      case COLLATERAL ->
          state
              .getForwardBuilder()
              .setBuyerCollateral(operation.getCollateral().getBuyer())
              .setSellerCollateral(operation.getCollateral().getSeller());
      case UNWIND -> {
        ForwardPosition held = before.getForward();
        long lots = operation.getUnwind().getLots();
        long buyers = held.getBuyerCollateral() * lots / held.getLots();
        long sellers = held.getSellerCollateral() * lots / held.getLots();
        state
            .getForwardBuilder()
            .setLots(held.getLots() - lots)
            .setBuyerCollateral(held.getBuyerCollateral() - buyers)
            .setSellerCollateral(held.getSellerCollateral() - sellers)
            .setRealised(
                held.getRealised()
                    + buyerGain(operation.getUnwind().getPrice(), lots, buyers, sellers));
      }
      default -> {}
    }
    return state.build();
  }

  boolean isOverdrawn(ContractState state) {
    Split stakes = terms.getBalance().getStakes();
    return state.getBalance() < -stakes.getFirst() || state.getBalance() > stakes.getSecond();
  }

  /** What the first end gains at maturity. */
  long outcome(ContractState state, Fixings fixings) {
    if (terms.hasBalance()) {
      return state.getBalance();
    }
    Forward forward = terms.getForward();
    ForwardPosition held = state.getForward();
    // The clients name a long-stop, so a record with none was made under forward.1.
    boolean waits = forward.getLongStop() > 0;
    var values =
        fixings.valuesThatCount(forward).stream().mapToLong(Long::longValue).summaryStatistics();
    long steps = values.getCount() * forward.getStep();
    long price =
        steps == 0
            ? (waits ? forward.getPrice() : held.getMark())
            : forward.getStep() * Math.floorDiv(2 * values.getSum() + steps, 2 * steps);
    long gain =
        held.getRealised()
            + buyerGain(
                price, held.getLots(), held.getBuyerCollateral(), held.getSellerCollateral());
    return forward.getBuyer() == End.FIRST ? gain : -gain;
  }

  private long buyerGain(long price, long lots, long buyers, long sellers) {
    return Math.clamp((price - terms.getForward().getPrice()) * lots, -buyers, sellers);
  }
}
