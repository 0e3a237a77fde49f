package org.keelrow.ledger;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** The replicas' clocks, as read for one block. A minority that is wrong cannot move the time. */
final class Clocks {
  private record Reading(long epochMs, long atNanos) {
    long now() {
      return epochMs + Duration.ofNanos(System.nanoTime() - atNanos).toMillis();
    }
  }

  private final List<Reading> readings = new CopyOnWriteArrayList<>();

  void add(long epochMs) {
    readings.add(new Reading(epochMs, System.nanoTime()));
  }

  /** The median now. Of two in the middle, it is the one that is nearer to the expected time. */
  long middle(long expectedMs) {
    long[] sorted = readings.stream().mapToLong(Reading::now).sorted().toArray();
    long low = sorted[(sorted.length - 1) / 2];
    long high = sorted[sorted.length / 2];
    return Math.abs(low - expectedMs) <= Math.abs(high - expectedMs) ? low : high;
  }
}
