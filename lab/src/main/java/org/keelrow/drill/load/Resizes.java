package org.keelrow.drill.load;

import org.keelrow.api.v1.Operation;
import org.keelrow.drill.market.Deal;
import org.keelrow.drill.market.Position;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;

/** The sizes of a drill's unwinds and top-ups. */
final class Resizes {
  private Resizes() {}

  /** A tenth of the lots that are left, of which there must be two. */
  static Operation unwind(Position position, long price) {
    long lots = Math.max(1, position.lots() / 10);
    return Operation.newBuilder()
        .setUnwind(Operation.Unwind.newBuilder().setLots(lots).setPrice(price))
        .build();
  }

  /**
   * An end's collateral goes a fifth of the way to a quarter above its first stake, so it always
   * fits its channels.
   */
  static Operation topUp(Position position, Side end) {
    Deal deal = position.deal();
    long most = end.pick(deal.firstStake(), deal.secondStake()) * 5 / 4;
    long more = Math.max(1, (most - position.collateral().of(end)) / 5);
    Amounts raised = position.collateral().plus(Amounts.seenBy(end, more, 0));
    return Operation.newBuilder()
        .setCollateral(
            Operation.Collateral.newBuilder()
                .setBuyer(raised.of(deal.buyer()))
                .setSeller(raised.of(deal.buyer().other())))
        .build();
  }
}
