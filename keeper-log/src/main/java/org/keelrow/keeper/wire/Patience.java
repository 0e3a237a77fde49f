package org.keelrow.keeper.wire;

import java.util.HashSet;
import java.util.Set;
import org.keelrow.net.Fingerprint;

/**
 * How slow a reader's {@link Download}s may be. One slow keeper may be stalling on purpose, so it
 * is given up for another. If two are too slow, the reader's own link may be, and all get longer.
 * For any thread.
 */
public final class Patience {
  private static final int STEP = 4;

  /** It then takes 4 kB a second. */
  private static final int MOST = 64;

  private final Set<Fingerprint> tooSlow = new HashSet<>();
  private int factor = 1;

  synchronized int factor() {
    return factor;
  }

  synchronized void onTooSlow(Fingerprint keeper, int factorThen) {
    if (factorThen == factor && tooSlow.add(keeper) && tooSlow.size() > 1) {
      factor = Math.min(MOST, factor * STEP);
      tooSlow.clear();
    }
  }
}
