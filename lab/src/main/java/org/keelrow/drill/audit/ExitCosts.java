package org.keelrow.drill.audit;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.keelrow.api.v1.Result;
import org.keelrow.deploy.Child;
import org.keelrow.drill.market.Deal;
import org.keelrow.drill.run.Call;
import org.keelrow.drill.run.Driver;
import org.keelrow.drill.run.Observer;
import org.keelrow.drill.run.Requests;
import org.keelrow.drill.run.Run;
import org.keelrow.drill.run.Threads;
import org.keelrow.drill.scenario.Exit;

/** What an exit costs the processes and other parties' updates, against its baseline. */
final class ExitCosts implements Observer {
  private static final Duration SAMPLE_GAP = Duration.ofMillis(250);
  private static final long SLICE = Duration.ofMillis(500).toNanos();

  /** What all processes had used by a time. */
  private record Used(long at, double cpuMs, double written) {}

  private final Run run;
  private final List<Child> children;
  private final double calmUntilS;
  private final double calmFromS;
  private final NavigableMap<Long, Used> used = new TreeMap<>();

  /** Microseconds, by when the update was due. */
  private final NavigableMap<Long, Histogram> updates = new TreeMap<>();

  ExitCosts(Run run, Exit exit, List<Child> children) {
    this.run = run;
    this.children = children;
    calmFromS = exit.baseline().fromS();
    calmUntilS = exit.baseline().untilS();
  }

  /** Never returns. */
  void sample() {
    Threads.sleepUntil(run.nanosAt(calmFromS));
    while (true) {
      Used now =
          new Used(
              System.nanoTime(),
              children.stream().mapToLong(child -> child.cpu().toMillis()).sum(),
              children.stream().mapToLong(Child::writtenBytes).sum());
      synchronized (this) {
        used.put(now.at, now);
      }
      Threads.sleep(SAMPLE_GAP);
    }
  }

  /** Other drivers' calls are left out, since their times are by other clocks. */
  @Override
  public void onResult(Call call, Result result, long nanos) {
    Deal deal = call.deal();
    if (deal == null
        || !call.request().hasUpdate()
        || call.request().getTag() % run.share().drivers() != 0
        || run.nodeOf(deal.first()).wasHit()
        || run.nodeOf(deal.second()).wasHit()) {
      return;
    }
    long latency = Requests.isDone(result) ? nanos - call.dueNanos() : Driver.PATIENCE.toNanos();
    synchronized (this) {
      updates
          .computeIfAbsent(Math.floorDiv(call.dueNanos(), SLICE), _ -> new Histogram(2))
          .recordValue(latency / 1000);
    }
  }

  synchronized void report(ObjectNode exit, long started, long repaid, long leases) {
    long calmFrom = run.nanosAt(calmFromS);
    long calmUntil = run.nanosAt(calmUntilS);
    Histogram before = updatesIn(calmFrom, calmUntil - SLICE);
    Histogram during = updatesIn(started, repaid);
    if (before.getTotalCount() > 0 && during.getTotalCount() > 0) {
      double p99Before = before.getValueAtPercentile(99);
      double p99 = during.getValueAtPercentile(99);
      exit.put("update_p99_ms", rounded(p99 / 1000))
          .put("update_p99_before_ms", rounded(p99Before / 1000))
          .put("update_p99_ratio", rounded(p99 / Math.max(1, p99Before)));
    }
    if (!children.isEmpty() && !used.isEmpty()) {
      Used calm = between(calmFrom, calmUntil);
      Used all = between(started, repaid);
      double times = calm.at == 0 ? 0 : (double) all.at / calm.at;
      exit.put("cpu_ms_per_lease", rounded(all.cpuMs / leases))
          .put("extra_cpu_ms_per_lease", rounded((all.cpuMs - times * calm.cpuMs) / leases))
          .put("disk_bytes_per_lease", Math.round(all.written / leases))
          .put(
              "extra_disk_bytes_per_lease",
              Math.round((all.written - times * calm.written) / leases));
    }
  }

  /** From the sample before one time to the sample after another. */
  private Used between(long from, long until) {
    Used first = Objects.requireNonNullElse(used.floorEntry(from), used.firstEntry()).getValue();
    Used last = Objects.requireNonNullElse(used.ceilingEntry(until), used.lastEntry()).getValue();
    return new Used(last.at - first.at, last.cpuMs - first.cpuMs, last.written - first.written);
  }

  private Histogram updatesIn(long from, long until) {
    Histogram all = new Histogram(2);
    updates
        .subMap(Math.floorDiv(from, SLICE), true, Math.floorDiv(Math.max(from, until), SLICE), true)
        .values()
        .forEach(all::add);
    return all;
  }

  private static double rounded(double value) {
    return Math.round(value * 100) / 100.0;
  }
}
