package org.keelrow.protocol.ledger;

/** Where every cent is. Fees and lost bonds are burnt. */
public record Totals(
    long free, long bonded, long inChannels, long inPots, long feesPaid, long bondsLost) {

  /** The money at genesis, if none has been created or lost. */
  public long sum() {
    return free + bonded + inChannels + inPots + feesPaid + bondsLost;
  }
}
