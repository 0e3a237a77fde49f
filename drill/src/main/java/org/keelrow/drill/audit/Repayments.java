package org.keelrow.drill.audit;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.keelrow.protocol.crypto.Hash;

/** When each hub had its principal back from each lease that was handed off, by its own events. */
final class Repayments {
  static final long NEVER = Long.MAX_VALUE;

  private final Map<Integer, Map<Hash, Long>> byHub = new ConcurrentHashMap<>();

  /** Any thread may note a hub's statement. A later one replaces it. */
  void note(int hub, Statement statement, LeaseBook book) {
    Map<Hash, Long> heights = new HashMap<>();
    for (LeasePapers lease : book.armedThrough(hub)) {
      Ending ending = book.ending(lease);
      if (ending != null && ending.isHandOff()) {
        // It is repaid on its hop that is further from the pot.
        int position = lease.terms().parties().indexOf(hub);
        int hop = ending.potHop() < position ? position : position - 1;
        Statement.Line line =
            statement.lines.get(
                new Statement.Place(lease.address(), lease.terms().channels().get(hop)));
        heights.put(lease.address(), line == null ? NEVER : line.endedAt);
      }
    }
    byHub.put(hub, heights);
  }

  /** The height at which the last of a lease's hubs, other than these, was repaid. */
  long last(LeasePapers lease, Set<Integer> except) {
    return lease.terms().parties().subList(1, lease.terms().hubs() + 1).stream()
        .filter(hub -> !except.contains(hub))
        .mapToLong(hub -> byHub.getOrDefault(hub, Map.of()).getOrDefault(lease.address(), NEVER))
        .max()
        .orElse(0);
  }
}
