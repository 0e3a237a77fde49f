package org.keelrow.check.judge;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.Request;

/**
 * A read gives the latest complete version, which a freeze leaves out if it was never confirmed. A
 * thaw then numbers the version that stood above it.
 */
final class Thaws {
  /** By contract, and by the number that a thaw gave it, the last version confirmed before that. */
  private final Map<String, NavigableMap<Long, Long>> confirmedBelow = new HashMap<>();

  Thaws(History history) {
    for (Order open : history.done(Request::hasOpen)) {
      String id = open.contract();
      for (History.Seen<PartyEvent> seen : history.eventsOf(id)) {
        if (seen.value().getKind() == PartyEvent.Kind.CONTRACT_THAWED) {
          long floor = seen.value().getAmount();
          long confirmed =
              history.doneOn(id).stream()
                  .mapToLong(order -> order.result().getNumber())
                  .filter(number -> number < floor)
                  .max()
                  .orElse(0);
          confirmedBelow.computeIfAbsent(id, _ -> new TreeMap<>()).put(floor, confirmed);
        }
      }
    }
  }

  /** The version itself, or the last confirmed one if a thaw may have left this one out. */
  long certain(String contract, long version) {
    NavigableMap<Long, Long> thaws = confirmedBelow.get(contract);
    Map.Entry<Long, Long> next = thaws == null ? null : thaws.higherEntry(version);
    if (thaws == null || next == null) {
      return version;
    }
    long floor = Objects.requireNonNullElse(thaws.floorKey(version), 0L);
    return Math.clamp(next.getValue(), floor, version);
  }
}
