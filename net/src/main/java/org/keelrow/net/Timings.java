package org.keelrow.net;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;

/** A histogram of how long something takes. Any thread may add to it, at the cost of two sums. */
public final class Timings {
  private static final double[] BOUNDS_SECONDS = {
    .001, .002, .005, .01, .02, .05, .1, .2, .5, 1, 2, 5, 10, 30, 60, Double.POSITIVE_INFINITY
  };

  private final LongAdder[] counts = new LongAdder[BOUNDS_SECONDS.length];
  private final LongAdder totalMicros = new LongAdder();

  public Timings() {
    Arrays.setAll(counts, _ -> new LongAdder());
  }

  public void add(long nanos) {
    int found = Arrays.binarySearch(BOUNDS_SECONDS, nanos / 1e9);
    counts[found < 0 ? -1 - found : found].increment();
    totalMicros.add(nanos / 1000);
  }

  HistogramSnapshot snapshot(String name, String help) {
    long[] now = Arrays.stream(counts).mapToLong(LongAdder::sum).toArray();
    return HistogramSnapshot.builder()
        .name(name)
        .help(help)
        .dataPoint(
            HistogramSnapshot.HistogramDataPointSnapshot.builder()
                .classicHistogramBuckets(ClassicHistogramBuckets.of(BOUNDS_SECONDS, now))
                .sum(totalMicros.sum() / 1e6)
                .build())
        .build();
  }
}
