package org.keelrow.protocol.rules;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Side;

/**
 * A kind of contract whose stakes follow a margin, and whose moves pay out its gains. An owner
 * gives an <i>order</i>, which its party completes into an operation at the latest prices. See
 * docs/reference/portfolio.md.
 */
public interface MarginRules extends ContractRules {
  /** What the state does not say, and decides how closely the stakes follow their targets. */
  enum Footing {
    ON_HUBS,
    /** The stakes cost no interest, so only an end that is too low is worth a new lease. */
    HANDED_OFF,
    /** Both owners have waived the margin at the latest curve that counts. */
    WAIVED
  }

  @Override
  MarginRules forOneContract();

  /** The blocks in a day, from which its waits derive. */
  long day(Blob params);

  /** The blocks from a curve's seal until it counts. */
  long correction(Blob params);

  /** It depends only on the blocks up to the height. */
  Margin margin(Blob params, Blob state, Fixings fixings, long height);

  /** Refuses terms that an end must not sign at this height. */
  void requireOpenable(Blob params, Fixings fixings, long height);

  /**
   * The operation that carries out an order now, or a refusal. An end signs no other.
   *
   * @param lease the one that backs the state, which would make any payment
   */
  Blob draft(Blob params, Blob state, Blob order, Hash lease, Fixings fixings, long height);

  /** The order that an operation claims to carry out. */
  Blob orderOf(Blob operation);

  /** The orders that the ends agree on now with no person, the best first. */
  List<Blob> dueOrders(Blob params, Blob state, Fixings fixings, long height, Footing footing);

  /** The curve at which an operation waives the margin. Null if it is no waiver. */
  @Nullable Long waivedAt(Blob operation);

  /** The height of the prices at which the state was agreed. */
  long since(Blob state);

  /** What the first end has gained by all payments so far, the state's own included. */
  long paid(Blob state);

  /** The id of an operation's trade, which may be empty. Null if it has no trade. */
  @Nullable String tradeId(Blob operation);

  /** The most that an end can have lost in all, if the contract ends in this state. */
  default long atRisk(Blob params, Blob state, Side end) {
    return stakes(params, state).of(end) - end.pick(paid(state), -paid(state));
  }
}
