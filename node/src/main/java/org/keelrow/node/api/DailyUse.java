package org.keelrow.node.api;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** What one trading token has put at risk in the last 24 hours, by request. */
final class DailyUse {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();
  private static final int MOST_REQUESTS = 50_000;

  private record Use(long timeMs, long cents) {}

  private final SequencedMap<Long, Use> byRequest = new LinkedHashMap<>();
  private long total;

  synchronized long total(long nowMs) {
    while (!byRequest.isEmpty() && byRequest.firstEntry().getValue().timeMs <= nowMs - DAY_MS) {
      total -= byRequest.pollFirstEntry().getValue().cents;
    }
    return total;
  }

  synchronized boolean has(long key) {
    return byRequest.containsKey(key);
  }

  /** Returns how much more the request now counts for, or -1 if that would pass the limit. */
  synchronized long raise(long key, long cents, long limit, long nowMs) {
    long used = total(nowMs);
    Use before = byRequest.get(key);
    long more = Math.max(0, cents - (before == null ? 0 : before.cents));
    if ((more > 0 && more > limit - used)
        || (before == null && byRequest.size() >= MOST_REQUESTS)) {
      return -1;
    }
    add(key, more, nowMs);
    return more;
  }

  synchronized void add(long key, long cents, long timeMs) {
    byRequest.merge(
        key, new Use(timeMs, cents), (old, _) -> new Use(old.timeMs, old.cents + cents));
    total += cents;
  }

  /** For a request that has failed for good. Returns what it counted for. */
  synchronized long giveBack(long key) {
    Use use = byRequest.remove(key);
    long cents = use == null ? 0 : use.cents;
    total -= cents;
    return cents;
  }
}
