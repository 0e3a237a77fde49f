package org.keelrow.drill.audit;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.keelrow.drill.audit.Statement.Moment;

/** Bounds the times of parties' events, by when each party was first seen to have so many. */
final class EventTimes {
  private final Map<Integer, NavigableMap<Long, Long>> byParty = new HashMap<>();

  void saw(int party, long lastEvent, long nanos) {
    byParty.computeIfAbsent(party, _ -> new TreeMap<>()).putIfAbsent(lastEvent, nanos);
  }

  /** How long after a start all of these had happened. Empty if one was never seen. */
  OptionalLong since(long started, Map<Integer, Moment> moments) {
    long longest = 0;
    for (Map.Entry<Integer, Moment> moment : moments.entrySet()) {
      NavigableMap<Long, Long> times = byParty.get(moment.getKey());
      Map.Entry<Long, Long> seen =
          times == null ? null : times.ceilingEntry(moment.getValue().event());
      if (seen == null) {
        return OptionalLong.empty();
      }
      longest = Math.max(longest, seen.getValue() - started);
    }
    return OptionalLong.of(longest);
  }
}
