package org.keelrow.check.judge;

import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.ForwardPosition;
import org.keelrow.api.v1.Operation;

/** A single forward, written from docs/reference/forward.md. Every gain is the buyer's. */
record ForwardModel(Forward terms, Fixings fixings) {
  ForwardPosition start() {
    return ForwardPosition.newBuilder()
        .setLots(terms.getLots())
        .setMark(terms.getPrice())
        .setBuyerCollateral(terms.getBuyerCollateral())
        .setSellerCollateral(terms.getSellerCollateral())
        .build();
  }

  ForwardPosition after(ForwardPosition held, Operation operation) {
    ForwardPosition.Builder next = held.toBuilder();
    switch (operation.getKindCase()) {
      case MARK -> next.setMark(operation.getMark());
      case COLLATERAL ->
          next.setBuyerCollateral(operation.getCollateral().getBuyer())
              .setSellerCollateral(operation.getCollateral().getSeller());
      case UNWIND -> {
        long lots = operation.getUnwind().getLots();
        long buyers = held.getBuyerCollateral() * lots / held.getLots();
        long sellers = held.getSellerCollateral() * lots / held.getLots();
        next.setLots(held.getLots() - lots)
            .setBuyerCollateral(held.getBuyerCollateral() - buyers)
            .setSellerCollateral(held.getSellerCollateral() - sellers)
            .setRealised(
                held.getRealised() + gain(operation.getUnwind().getPrice(), lots, buyers, sellers));
      }
      default -> {}
    }
    return next.build();
  }

  long outcome(ForwardPosition held) {
    return held.getRealised()
        + gain(price(held), held.getLots(), held.getBuyerCollateral(), held.getSellerCollateral());
  }

  /** The price at which it matures. */
  long price(ForwardPosition held) {
    // The clients name a long-stop, so a record with none was made under forward.1.
    boolean waits = terms.getLongStop() > 0;
    var values =
        fixings.valuesThatCount(terms).stream().mapToLong(Long::longValue).summaryStatistics();
    long steps = values.getCount() * terms.getStep();
    return steps == 0
        ? (waits ? terms.getPrice() : held.getMark())
        : terms.getStep() * Math.floorDiv(2 * values.getSum() + steps, 2 * steps);
  }

  private long gain(long price, long lots, long buyers, long sellers) {
    return Math.clamp((price - terms.getPrice()) * lots, -buyers, sellers);
  }
}
