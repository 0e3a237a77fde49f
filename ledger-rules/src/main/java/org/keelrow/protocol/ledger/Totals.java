package org.keelrow.protocol.ledger;

import org.keelrow.protocol.chain.Banked;

/** Where every cent is. Fees and lost bonds are burnt. */
public record Totals(
    long free,
    long bonded,
    long inChannels,
    long inPots,
    long feesPaid,
    long bondsLost,
    Banked banked) {

  /** The money at genesis, if only issuers have made or destroyed any. */
  public long sum() {
    return free + bonded + inChannels + inPots + feesPaid + bondsLost - banked.net();
  }
}
