package org.keelrow.drill.scenario;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Something that parties do, honestly or not.
 *
 * @param hub absent only for SPAM and, to mean any contract, for STALE_CONTRACTS
 * @param share the part of the eligible parties or contracts that takes part
 * @param txPerS for SPAM; otherwise 0
 * @param forS for SPAM; otherwise 0
 */
public record Act(
    double atS, Kind kind, @Nullable Integer hub, double share, double txPerS, double forS) {

  /** In the file, the same names in lower case. */
  public enum Kind {
    DISPUTE_ALL,
    STALE_CHANNELS,
    HUB_CHEATS,
    STALE_CONTRACTS,
    STALE_HANDOFFS,
    HALF_SIGNED,
    CLAIM_LIVE,
    CHALLENGE_POTS,
    PARK_DEPOSITS,
    WITHHOLD,
    SPAM;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
