package org.keelrow.drill.load;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.keelrow.api.v1.Result;
import org.keelrow.drill.run.Driver;
import org.keelrow.drill.run.Requests;

/** Counts and times one kind of request in one phase. For the driver's thread. */
final class Meter {
  private final Histogram micros = new Histogram(3);
  private final Map<String, Integer> failures = new TreeMap<>();
  private long offered;
  private long skipped;

  /** Until it is confirmed it counts as failed, so a request that is lost is never left out. */
  void offer() {
    offered++;
  }

  /** Takes back an offer that turns out not to belong here. */
  void withdraw() {
    offered--;
  }

  /** Takes back an offer for which there was no contract to draw. */
  void skip() {
    offered--;
    skipped++;
  }

  void record(Result result, long latency) {
    if (!Requests.isDone(result)) {
      failures.merge(result.getCode().name(), 1, Integer::sum);
    } else if (latency > Driver.PATIENCE.toNanos()) {
      failures.merge("LATE", 1, Integer::sum);
    } else {
      micros.recordValue(latency / 1000);
    }
  }

  void report(ObjectNode entry, double seconds) {
    long confirmed = micros.getTotalCount();
    entry.put("offered", offered).put("confirmed", confirmed).put("failed", offered - confirmed);
    entry.put("per_s", Math.round(confirmed / seconds * 10) / 10.0);
    entry
        .put("p50_ms", millisAt(50))
        .put("p99_ms", millisAt(99))
        .put("p999_ms", millisAt(99.9))
        .put("max_ms", millisAt(100));
    if (skipped > 0) {
      entry.put("skipped", skipped);
    }
    failures.forEach((code, count) -> entry.withObjectProperty("failures").put(code, count));
  }

  private double millisAt(double percentile) {
    return micros.getValueAtPercentile(percentile) / 1000.0;
  }
}
