package org.keelrow.protocol.party.core;

import java.util.Map;

/** Counts by key, in a map that keeps no zeros. */
public final class Counts {
  private Counts() {}

  public static <K> void sum(Map<K, Long> sums, K key, long more) {
    sums.merge(key, more, (had, added) -> had + added == 0 ? null : had + added);
  }

  public static <K> void add(Map<K, Integer> counts, K key, int sign) {
    counts.merge(key, sign, (had, more) -> had + more == 0 ? null : had + more);
  }
}
