package org.keelrow.protocol.party.core;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.Map;

/** Counts by key, in a map that keeps no zeros. */
public final class Counts {
  private Counts() {}

  /** With no boxes, for a hub's totals by neighbour or channel. */
  public static void sum(Int2LongMap sums, int key, long more) {
    long now = sums.get(key) + more;
    if (now == 0) {
      sums.remove(key);
    } else {
      sums.put(key, now);
    }
  }

  public static <K> void add(Map<K, Integer> counts, K key, int sign) {
    counts.merge(key, sign, (had, more) -> had + more == 0 ? null : had + more);
  }
}
