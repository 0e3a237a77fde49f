package org.keelrow.protocol.party.lease;

import it.unimi.dsi.fastutil.HashCommon;
import org.keelrow.protocol.chain.Params;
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

  /** A transaction holds about so many claims, on paths of two or three hubs. */
  private static final int CLAIMS_PER_TX = 45;

  /** Parties start at different points of a transaction, so that they do not all send at once. */
  private final double phase;

  /** Claims for each block. It does not fall until all are sent, so that they end in time. */
  private double rate;

  private double credit;
  private int mostWaiting;

  JudgingPace(int account) {
    phase = (HashCommon.murmurHash3(account + 1L) >>> 11) * 0x1p-53;
  }

  /** The blocks in which so many pots, drawn from so many channels, can all be claimed. */
  static long span(Params params, double pots, int channels) {
    double places = channels + pots / Math.min(CLAIMS_PER_TX, params.itemsPerTx());
    return (long)
        Math.max(
            pots / (SHARE_OF_RATION * Capacity.rationedClaimsPerBlock(params)),
            places / Math.max(1, SHARE_OF_PLACES * params.blockCap()));
  }

  /** Once in each block in which the party has pots that it could claim. */
  void atBlock(int waiting, long span) {
    if (mostWaiting == 0) {
      rate = 0;
      credit = -phase * Math.min(waiting, CLAIMS_PER_TX);
    }
    if (waiting > mostWaiting) {
      mostWaiting = waiting;
      rate = Math.max(rate, waiting / (span + 1.0));
    }
    credit = Math.min(credit, 0) + rate;
  }

  /** Whether it may send a transaction, which is then a full one. */
  boolean allows() {
    return credit > 0;
  }

  void spend(int claims, int stillWaiting) {
    credit -= claims;
    if (stillWaiting == 0) {
      mostWaiting = 0;
    }
  }
}
