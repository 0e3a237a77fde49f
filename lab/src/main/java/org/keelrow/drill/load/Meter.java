package org.keelrow.drill.load;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.keelrow.api.v1.Result;
import org.keelrow.drill.run.Driver;
import org.keelrow.drill.run.Requests;
import org.keelrow.net.Connection;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/** Counts and times one kind of request in one phase. For the driver's thread. */
final class Meter implements Writable {
  private static final int LONGEST_CODE = 64;

  private final Histogram micros = new Histogram(3);
  private final Map<String, Integer> failures = new TreeMap<>();
  private long offered;
  private long skipped;
  private long refusedInTime;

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
      failures.merge(Requests.failureOf(result), 1, Integer::sum);
      refusedInTime += latency > Driver.PATIENCE.toNanos() ? 0 : 1;
    } else if (latency > Driver.PATIENCE.toNanos()) {
      failures.merge("LATE", 1, Integer::sum);
    } else {
      micros.recordValue(latency / 1000);
    }
  }

  void report(ObjectNode entry, double seconds) {
    long confirmed = micros.getTotalCount();
    entry.put("offered", offered).put("confirmed", confirmed).put("failed", offered - confirmed);
    entry.put("late", offered - confirmed - refusedInTime);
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

  @Override
  public void write(Out out) {
    ByteBuffer times = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
    int length = micros.encodeIntoByteBuffer(times);
    out.count(offered)
        .count(skipped)
        .count(refusedInTime)
        .bytes(Arrays.copyOf(times.array(), length));
    out.count(failures.size());
    failures.forEach((code, count) -> out.text(code).count(count));
  }

  /** Adds what another driver's meter wrote. */
  void merge(In in) {
    offered += in.count();
    skipped += in.count();
    refusedInTime += in.count();
    micros.add(
        Histogram.decodeFromByteBuffer(ByteBuffer.wrap(in.bytes(Connection.MAX_FRAME_BYTES)), 0));
    for (long left = in.count(); left > 0; left--) {
      failures.merge(in.text(LONGEST_CODE), (int) in.count(), Integer::sum);
    }
  }

  private double millisAt(double percentile) {
    return micros.getValueAtPercentile(percentile) / 1000.0;
  }
}
