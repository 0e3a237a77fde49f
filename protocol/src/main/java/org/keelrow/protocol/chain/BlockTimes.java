package org.keelrow.protocol.chain;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The time of every block. The ledger notes one only when a block is off the beat of the last that
 * it noted, so a few statuses fix them all for good. One thread adds; any may read.
 */
public final class BlockTimes {
  private static final long LEAST_TOLERANCE_MS = 1000;

  private final NavigableMap<Long, Status.Time> noted = new ConcurrentSkipListMap<>();

  public void add(Status.Time time) {
    noted.put(time.height(), time);
  }

  public List<Status.Time> all() {
    return List.copyOf(noted.values());
  }

  /**
   * Milliseconds since 1970. It is final for a block that exists, and a forecast for a later one. A
   * ledger under the first edition has no times, and its blocks get theirs by counting back.
   */
  public OptionalLong of(long height, int blockMs) {
    Map.Entry<Long, Status.Time> before = noted.floorEntry(height);
    Map.Entry<Long, Status.Time> near = before != null ? before : noted.firstEntry();
    return near == null
        ? OptionalLong.empty()
        : OptionalLong.of(near.getValue().epochMs() + (height - near.getKey()) * blockMs);
  }

  /** The first block at or after a time. Where a clock was put back, the later blocks count. */
  public OptionalLong heightAt(long epochMs, int blockMs) {
    long next = Long.MAX_VALUE;
    for (Status.Time time : noted.descendingMap().values()) {
      if (time.epochMs() <= epochMs || time.height() == noted.firstKey()) {
        long height = time.height() + Math.ceilDiv(epochMs - time.epochMs(), blockMs);
        return OptionalLong.of(Math.min(height, next));
      }
      next = time.height();
    }
    return OptionalLong.empty();
  }

  /** Whether a block made at this time needs a note of its own. */
  public boolean isOffBeat(long height, long epochMs, int blockMs) {
    OptionalLong forecast = of(height, blockMs);
    return forecast.isEmpty()
        || Math.abs(epochMs - forecast.getAsLong()) > Math.max(LEAST_TOLERANCE_MS, blockMs);
  }
}
