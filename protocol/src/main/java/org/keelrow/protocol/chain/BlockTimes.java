package org.keelrow.protocol.chain;

import java.util.ArrayList;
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
        return OptionalLong.of(Math.min(onBeatOf(time, epochMs, blockMs), next));
      }
      next = time.height();
    }
    return OptionalLong.empty();
  }

  /** The blocks from {@code first} up to but without {@code end}. */
  public record Span(long first, long end) {}

  /**
   * The blocks whose times are from one time up to but without another, in order. There is more
   * than one span only where a clock was put back.
   */
  public List<Span> between(long fromMs, long toMs, int blockMs) {
    List<Status.Time> times = all();
    List<Span> spans = new ArrayList<>();
    for (int i = 0; i < times.size(); i++) {
      Status.Time time = times.get(i);
      long first = Math.max(onBeatOf(time, fromMs, blockMs), i == 0 ? 0 : time.height());
      long next = i + 1 < times.size() ? times.get(i + 1).height() : Long.MAX_VALUE;
      long end = Math.min(onBeatOf(time, toMs, blockMs), next);
      if (first < end) {
        boolean joins = !spans.isEmpty() && spans.getLast().end() == first;
        spans.add(new Span(joins ? spans.removeLast().first() : first, end));
      }
    }
    return spans;
  }

  private static long onBeatOf(Status.Time time, long epochMs, int blockMs) {
    return time.height() + Math.ceilDiv(epochMs - time.epochMs(), blockMs);
  }

  /** Whether a block made at this time needs a note of its own. */
  public boolean isOffBeat(long height, long epochMs, int blockMs) {
    OptionalLong forecast = of(height, blockMs);
    return forecast.isEmpty()
        || Math.abs(epochMs - forecast.getAsLong()) > Math.max(LEAST_TOLERANCE_MS, blockMs);
  }
}
