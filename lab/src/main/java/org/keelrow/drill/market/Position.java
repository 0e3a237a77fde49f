package org.keelrow.drill.market;

import org.keelrow.api.v1.ForwardPosition;
import org.keelrow.api.v1.Operation;
import org.keelrow.protocol.doc.Amounts;

/**
 * What is left of a deal after its unwinds and top-ups. The sums are written again from the
 * forward's description, so that the audit does not rest on the rules that it checks.
 *
 * @param collateral each end's, behind the lots that are left
 * @param realised what the first end has gained on the lots that were unwound
 */
public record Position(Deal deal, long lots, Amounts collateral, long realised) {
  public static Position opened(Deal deal) {
    return new Position(deal, deal.lots(), new Amounts(deal.firstStake(), deal.secondStake()), 0);
  }

  public static Position shownAs(Deal deal, ForwardPosition shown) {
    return new Position(
        deal,
        shown.getLots(),
        Amounts.seenBy(deal.buyer(), shown.getBuyerCollateral(), shown.getSellerCollateral()),
        deal.buyer().pick(shown.getRealised(), -shown.getRealised()));
  }

  public Position after(Operation operation) {
    if (operation.hasCollateral()) {
      Operation.Collateral asked = operation.getCollateral();
      return new Position(
          deal, lots, Amounts.seenBy(deal.buyer(), asked.getBuyer(), asked.getSeller()), realised);
    }
    long some = operation.getUnwind().getLots();
    if (some >= lots) {
      return this; // The rules refuse it.
    }
    Amounts freed =
        new Amounts(collateral.first() * some / lots, collateral.second() * some / lots);
    long gain = new Position(deal, some, freed, realised).gainAt(operation.getUnwind().getPrice());
    return new Position(deal, lots - some, collateral.minus(freed), gain);
  }

  /** What the first end gains in all at a price. Nobody loses more than its collateral. */
  public long gainAt(long price) {
    long rise = Math.multiplyExact(price - deal.price(), lots);
    return realised
        + Math.clamp(deal.buyer().pick(rise, -rise), -collateral.first(), collateral.second());
  }

  /** The most that each end can lose, which a new lease must hold. */
  public Amounts stakes() {
    return new Amounts(
        Math.max(0, collateral.first() - realised), Math.max(0, collateral.second() + realised));
  }
}
