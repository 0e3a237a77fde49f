package org.keelrow.protocol.party;

import it.unimi.dsi.fastutil.HashCommon;
import org.keelrow.protocol.ledger.Capacity;

/**
 * How fast a party claims the pots that nothing waits for. Every party knows from the channels'
 * statuses how many the ledger has, and spreads its own evenly over the blocks that all of them
 * need. So together they keep within the ration, however many parties there are.
 */
final class JudgingPace {
  /** The rest of the ration is left to claims that cannot wait. */
  private static final double SHARE_OF_RATION = 0.95;

  private static final double SHARE_OF_PLACES = 0.1;

  /** A transaction holds at least so many claims, on paths of up to three hubs. */
  private static final int CLAIMS_PER_TX = 40;

  /** Claims for each block. It does not fall until all are sent, so that they end in time. */
  private double rate;

  private double credit;

  /** The blocks in which all of the ledger's unjudged pots can be claimed. */
  static long span(Context c) {
    double pots = c.directory.unjudgedPots();
    double places =
        c.directory.channelsWithUnjudgedPots()
            + pots / Math.min(CLAIMS_PER_TX, c.params.itemsPerTx());
    return (long)
        Math.max(
            pots / (SHARE_OF_RATION * Capacity.blankClaimsPerBlock(c.params)),
            places / Math.max(1, SHARE_OF_PLACES * c.params.blockCap()));
  }

  /** Says whether any of these pots may be claimed in this block. */
  boolean atBlock(Context c, Agenda pots) {
    if (!isRested(c, pots)) {
      return false;
    }
    if (rate == 0) {
      // Parties start at different points of a transaction, so they do not all send in one block.
      double phase = (HashCommon.murmurHash3(c.account + 1L) >>> 11) * 0x1p-53;
      credit = -phase * Math.min(pots.size(), CLAIMS_PER_TX);
    }
    rate = Math.max(rate, pots.size() / (span(c) + 1.0));
    credit = Math.min(credit, 0) + rate;
    return allows(c, pots);
  }

  boolean allows(Context c, Agenda pots) {
    return credit > 0 && isRested(c, pots);
  }

  void spend(int claims, Agenda left) {
    credit -= claims;
    if (left.size() == 0) {
      rate = 0;
    }
  }

  /**
   * The oldest pot has had a window for its repayments, and the rush is over or has lasted long.
   */
  private static boolean isRested(Context c, Agenda pots) {
    long wait = FastHandOffs.isRush(c) ? c.margins.patience() / 2 : c.margins.window();
    return pots.hasDue(c.height - wait);
  }
}
