package org.keelrow.protocol.party.core;

import java.util.Map;

/** Counts by key, in a map that keeps no zeros. */
public final class Counts {
  private Counts() {}

  public static <K> void add(Map<K, Integer> counts, K key, int sign) {
    counts.merge(key, sign, (had, more) -> had + more == 0 ? null : had + more);
  }
}
