package org.keelrow.drill.remote;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Consumption;

/** What one process and its machine have used over time, across the process's restarts. */
final class Gauge {
  /** Since the first reading. */
  record Total(double cpuMs, double diskBytes, double busyTicks, double allTicks) {
    static final Total NONE = new Total(0, 0, 0, 0);
  }

  private final NavigableMap<Long, Total> totals = new TreeMap<>();
  private @Nullable Consumption last;

  synchronized void add(long nanos, Consumption now) {
    Consumption before = Objects.requireNonNullElse(last, now);
    Total sum = totals.isEmpty() ? Total.NONE : totals.lastEntry().getValue();
    boolean restarted = now.pid() != before.pid() || now.cpuMs() < before.cpuMs();
    boolean rebooted = now.allTicks() < before.allTicks();
    totals.put(
        nanos,
        new Total(
            sum.cpuMs + now.cpuMs() - (restarted ? 0 : before.cpuMs()),
            sum.diskBytes + now.diskBytes() - (rebooted ? 0 : before.diskBytes()),
            sum.busyTicks + now.busyTicks() - (rebooted ? 0 : before.busyTicks()),
            sum.allTicks + now.allTicks() - (rebooted ? 0 : before.allTicks())));
    last = now;
  }

  /** How much a figure rose, as if it had risen evenly from each reading to the next. */
  synchronized double between(long from, long until, ToDoubleFunction<Total> figure) {
    return at(until, figure) - at(from, figure);
  }

  private double at(long nanos, ToDoubleFunction<Total> figure) {
    Map.Entry<Long, Total> before = totals.floorEntry(nanos);
    Map.Entry<Long, Total> after = totals.higherEntry(nanos);
    if (before == null) {
      return 0;
    }
    double start = figure.applyAsDouble(before.getValue());
    if (after == null) {
      return start;
    }
    double part = (double) (nanos - before.getKey()) / (after.getKey() - before.getKey());
    return start + part * (figure.applyAsDouble(after.getValue()) - start);
  }
}
