package org.keelrow.protocol.rules;

import java.util.OptionalLong;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;

/**
 * A part of a contract whose gain follows one published price, until a collateral runs out.
 *
 * @param price at which it gains nothing
 * @param lots what the first end gains for each cent that the price rises; never 0
 */
public record Leg(Source source, long price, long lots, Amounts collateral) {

  /** A collateral is low once more than so many quarters of it are used. */
  public static final int LOW = 3;

  /** A price that only a new fixing changes. Contracts with equal sources share the work. */
  public interface Source {
    /** Empty until there is a value to go by. */
    OptionalLong price(Fixings fixings);
  }

  /** Whether this end loses when the price falls. */
  public boolean isLong(Side end) {
    return (lots > 0) == (end == Side.FIRST);
  }

  /** The worst price at which an end has lost no more than so many quarters of its collateral. */
  public long priceAfter(Side end, int quarters) {
    long move = collateral.of(end) * quarters / 4 / Math.abs(lots);
    return isLong(end) ? price - move : price + move;
  }

  /** Whether at a price it has lost more than that. */
  public boolean isPast(Side end, int quarters, long at) {
    return isLong(end) ? at < priceAfter(end, quarters) : at > priceAfter(end, quarters);
  }

  /** The first end's gain at a price. */
  public long gainAt(long at) {
    Side loser = (at < price) == (lots > 0) ? Side.FIRST : Side.SECOND;
    return isPast(loser, 4, at) ? loser.pick(-1L, 1L) * collateral.of(loser) : (at - price) * lots;
  }
}
