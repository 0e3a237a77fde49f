package org.keelrow.protocol.ledger;

import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.doc.LeaseTerms;

/** What the ledger can clear, for those who plan by it. */
public final class Capacity {
  private Capacity() {}

  /** The hand-offs that a block can open windows for, on the longest paths and with no rivals. */
  public static long handOffsPerBlock(Params params) {
    int cost = new WindowBudget(params).cost(AnswerSizes.lease(LeaseTerms.MAX_HUBS));
    return (long) params.blockCap() * WindowBudget.PLACE / cost;
  }

  /**
   * Claims on pots, and others that show nothing, cost no bond, yet each does harm unless its
   * answer is read, sent and checked in time. So a block opens far fewer than it could answer: 500
   * for each second.
   */
  public static int rationedClaimsPerBlock(Params params) {
    return params.blockMs() / 2;
  }
}
