package org.keelrow.node.api.access;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.keelrow.api.v1.AuditEntry;
import org.keelrow.api.v1.Result.Outcome;

/**
 * What a trading token put at risk under 0.5.0 or before, when only the audit trail kept the count.
 * It counts on until it is 24 hours old, so that an upgrade renews no limit.
 */
public final class EarlierUse {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  private record Use(long timeMs, long cents) {}

  private final Map<Long, Use> byKey = new HashMap<>();

  /** The party's own count has the entries that are done and have a request id or no key. */
  public synchronized void read(AuditEntry entry) {
    boolean partyHasIt =
        entry.getOutcome() == Outcome.DONE
            && (entry.getKey() == 0 || !entry.getRequestId().isEmpty());
    if (entry.getAtRisk() < 0) {
      byKey.remove(entry.getKey());
    } else if (entry.getAtRisk() > 0 && !partyHasIt) {
      byKey.merge(
          entry.getKey(),
          new Use(entry.getTimeMs(), entry.getAtRisk()),
          (old, more) -> new Use(more.timeMs, old.cents + more.cents));
    }
  }

  synchronized long total(long nowMs) {
    byKey.values().removeIf(use -> use.timeMs <= nowMs - DAY_MS);
    return byKey.values().stream().mapToLong(Use::cents).sum();
  }
}
