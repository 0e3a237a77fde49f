package org.keelrow.node.api.access;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.keelrow.api.v1.AuditEntry;
import org.keelrow.api.v1.Result.Outcome;
import org.keelrow.protocol.rules.Refusal;

/**
 * What a trading token put at risk under 0.5.0 or before, when only the audit trail kept the count.
 * It counts on until it is 24 hours old, so that an upgrade renews no limit.
 */
public final class EarlierUse {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  private record Use(long timeMs, long cents) {}

  private final Map<Long, Use> byKey = new HashMap<>();

  /** Those of them that are done, which no refusal of a repeat ends. */
  private final Set<Long> done = new HashSet<>();

  /** The party's own count has the entries that are done and have a request id or no key. */
  public synchronized void read(AuditEntry entry) {
    boolean partyHasIt =
        entry.getOutcome() == Outcome.DONE
            && (entry.getKey() == 0 || !entry.getRequestId().isEmpty());
    if (entry.getAtRisk() < 0 || hasFailed(entry)) {
      byKey.remove(entry.getKey());
    } else if (entry.getAtRisk() > 0 && !partyHasIt) {
      byKey.merge(
          entry.getKey(),
          new Use(entry.getTimeMs(), entry.getAtRisk()),
          (old, more) -> new Use(more.timeMs, old.cents + more.cents));
    }
    if (entry.getOutcome() == Outcome.DONE && byKey.containsKey(entry.getKey())) {
      done.add(entry.getKey());
    }
  }

  /** The refusal of a reused id says nothing of the deal that was made under it. */
  private boolean hasFailed(AuditEntry entry) {
    return entry.getOutcome() == Outcome.FAILED
        && !entry.getRequestId().isEmpty()
        && !entry.getDetail().startsWith(Refusal.REQUEST_REUSED.name())
        && !done.contains(entry.getKey());
  }

  synchronized long total(long nowMs) {
    byKey.values().removeIf(use -> use.timeMs <= nowMs - DAY_MS);
    return byKey.values().stream().mapToLong(Use::cents).sum();
  }
}
