package org.keelrow.keeper.client;

import org.keelrow.keeper.quorum.Standby.Verdict;
import org.keelrow.keeper.seal.LogKey;

/**
 * What a {@link Start} goes on from.
 *
 * @param restore a cache that has been checked, so that the start need not read it all
 * @param latestEpoch the highest that the keepers have shown
 * @param yields whether the start ends at any later epoch, since the other copy has started too
 * @param observer has followed the cache so far, and must hear of any further change to it
 * @param consent any yes that an operator gives meanwhile
 * @param clearance is asked before the start goes on
 */
public record Takeover(
    Verdict why,
    Restore restore,
    long latestEpoch,
    boolean yields,
    Restore.Observer observer,
    Consent consent,
    Clearance clearance) {
  Takeover(Verdict why, Restore restore, long latestEpoch, boolean yields) {
    this(
        why,
        restore,
        latestEpoch,
        yields,
        new Restore.Observer() {},
        Consent.none(),
        Clearance.ALWAYS);
  }

  public Takeover observedBy(Restore.Observer copy) {
    return new Takeover(why, restore, latestEpoch, yields, copy, consent, clearance);
  }

  public Takeover under(Consent operators, Clearance ledgers) {
    return new Takeover(why, restore, latestEpoch, yields, observer, operators, ledgers);
  }

  /** Checks the cache, for a start that fences any other copy without asking after it. */
  public static Takeover unasked(LogKey key, Cache cache) {
    return new Takeover(Verdict.START_UNASKED, new Restore(key, cache), 0, false);
  }
}
