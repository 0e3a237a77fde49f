package org.keelrow.protocol.party.lease;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** What is kept of a lease only in memory. */
final class LeaseInFlight {
  /** What {@link LeaseTotals} has counted for it. */
  Exposure counted = Exposure.NONE;

  /** The text of a hand-off's event, until the batch that writes its status. */
  @Nullable String handOffNote;

  /** Whether it stays in memory while its proxies are removed; see {@link Repayments}. */
  boolean repaying;

  /** Whether it has been advanced since it was read or woken, and so knows its next visit. */
  boolean isAdvanced;

  /** Whether an end's contract has heard of the pot, and needs nothing of the steps that repay. */
  boolean contractKnowsOfPot;

  /** The principal that a closed channel gave for a proxy. An end collects in the same advance. */
  OptionalLong recovered = OptionalLong.empty();

  /** Whether the channel may also have given nothing. */
  boolean isRecoveryInDoubt;
}
