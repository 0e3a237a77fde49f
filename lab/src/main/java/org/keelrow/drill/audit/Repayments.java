package org.keelrow.drill.audit;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.keelrow.drill.audit.Statement.Moment;
import org.keelrow.protocol.crypto.Hash;

/**
 * When each hub had its principal back from each lease that was handed off or never armed, by its
 * own events.
 */
final class Repayments {
  static final long NEVER = Moment.NEVER.height();

  private final Map<Integer, Map<Hash, Moment>> byHub = new ConcurrentHashMap<>();
  private final Set<Integer> awaitingRefunds = ConcurrentHashMap.newKeySet();

  /** Any thread may note a hub's statement. A later one replaces it. */
  void note(int hub, Statement statement, LeaseBook book) {
    Map<Hash, Moment> repaid = new HashMap<>();
    for (LeasePapers lease : book.armedThrough(hub)) {
      Ending ending = book.ending(lease);
      if (ending != null && ending.isHandOff()) {
        int hop = Math.min(lease.terms().parties().indexOf(hub), payerPosition(lease, ending, hub));
        Statement.Line line =
            statement.lines.get(
                new Statement.Place(lease.address(), lease.terms().channels().get(hop)));
        repaid.put(lease.address(), line == null ? Moment.NEVER : line.ended);
      }
    }
    awaitingRefunds.remove(hub);
    statement.lines.forEach(
        (place, line) -> {
          if (book.find(place.lease(), hub).filter(lease -> lease.term() == null).isPresent()) {
            repaid.merge(place.lease(), line.ended, Moment::orLater);
            if (line.ended.equals(Moment.NEVER)) {
              awaitingRefunds.add(hub);
            }
          }
        });
    byHub.put(hub, repaid);
  }

  /** A hub is repaid by its neighbour that is further from the pot. */
  static int payerPosition(LeasePapers lease, Ending handOff, int hub) {
    int position = lease.terms().parties().indexOf(hub);
    return handOff.potHop() < position ? position + 1 : position - 1;
  }

  /** The hubs whose statements did not yet show the end of a lease that never armed. */
  Set<Integer> awaitingRefunds() {
    return Set.copyOf(awaitingRefunds);
  }

  /** For each of a lease's hubs, other than these, that had money in it. */
  Map<Integer, Moment> of(LeasePapers lease, Set<Integer> except) {
    Map<Integer, Moment> moments = new HashMap<>();
    for (int hub : lease.terms().parties().subList(1, lease.terms().hubs() + 1)) {
      Moment moment = byHub.getOrDefault(hub, Map.of()).get(lease.address());
      if (!except.contains(hub) && (moment != null || lease.term() != null)) {
        moments.put(hub, moment == null ? Moment.NEVER : moment);
      }
    }
    return moments;
  }

  /** The height at which the last of those was repaid. */
  long last(LeasePapers lease, Set<Integer> except) {
    return of(lease, except).values().stream().mapToLong(Moment::height).max().orElse(0);
  }
}
