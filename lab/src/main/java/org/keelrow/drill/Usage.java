package org.keelrow.drill;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.keelrow.api.v1.NodeQuery;
import org.keelrow.api.v1.NodeStatus;
import org.keelrow.deploy.Child;
import org.keelrow.drill.run.NodeApi;
import org.keelrow.drill.run.Run;
import org.keelrow.drill.run.Threads;

/** What the processes use and count, phase by phase. */
final class Usage {
  private static final Duration SAMPLE_GAP = Duration.ofSeconds(1);

  /** A larger network is sampled less often. */
  private static final int NODES_A_GAP = 50;

  private static final long MB = 1 << 20;

  /** Totals since the drill began. */
  private record Counts(long renewals, long made, long checked) {
    static final Counts NONE = new Counts(0, 0, 0);

    Counts plus(Counts other, int sign) {
      return new Counts(
          renewals + sign * other.renewals,
          made + sign * other.made,
          checked + sign * other.checked);
    }
  }

  private final Run run;
  private final List<Child> children;
  private final Map<NodeApi, NodeStatus> lastHeard = new HashMap<>();
  private Counts counted = Counts.NONE;
  private long mostResident;
  private Duration systemCpu = Duration.ZERO;
  private Duration driverCpu = Duration.ZERO;

  Usage(Run run, List<Child> children) {
    this.run = run;
    this.children = children;
  }

  /** Never returns. A node's counters die with it, so they are read often. */
  void sampleForever() {
    while (true) {
      Threads.sleep(SAMPLE_GAP.multipliedBy(Math.ceilDiv(run.nodes().size(), NODES_A_GAP)));
      sample();
    }
  }

  /** What was used since the last call. Memory is the highest sample. */
  ObjectNode take() {
    Duration system = children.stream().map(Child::cpu).reduce(Duration.ZERO, Duration::plus);
    Duration driver = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    sample();
    synchronized (this) {
      ObjectNode entry = JsonNodeFactory.instance.objectNode();
      entry.put("driver_cpu_s", driver.minus(driverCpu).toMillis() / 1000.0);
      if (!children.isEmpty()) {
        entry.put("system_cpu_s", system.minus(systemCpu).toMillis() / 1000.0);
        entry.put("system_rss_mb", mostResident / MB);
      }
      entry.put("renewals", counted.renewals());
      entry.put("signatures_made", counted.made()).put("signatures_checked", counted.checked());
      systemCpu = system;
      driverCpu = driver;
      mostResident = 0;
      counted = Counts.NONE;
      return entry;
    }
  }

  private void sample() {
    long resident = children.stream().mapToLong(Child::rssBytes).sum();
    synchronized (this) {
      mostResident = Math.max(mostResident, resident);
    }
    try (var asking = Executors.newVirtualThreadPerTaskExecutor()) {
      run.nodes().forEach(node -> asking.execute(() -> ask(node)));
    }
  }

  private void ask(NodeApi node) {
    if (node.isDown()) {
      return;
    }
    try {
      hear(
          node,
          node.client()
              .calls()
              .withDeadlineAfter(500, TimeUnit.MILLISECONDS)
              .getNode(NodeQuery.getDefaultInstance()));
    } catch (StatusRuntimeException away) {
      // The next sample catches up.
    }
  }

  private synchronized void hear(NodeApi node, NodeStatus now) {
    NodeStatus before = lastHeard.getOrDefault(node, NodeStatus.getDefaultInstance());
    long drop = before.getUptimeMs() - now.getUptimeMs();
    boolean restarted =
        drop > SAMPLE_GAP.toMillis() || now.getSignaturesMade() < before.getSignaturesMade() / 2;
    counted = counted.plus(counts(now), 1).plus(restarted ? Counts.NONE : counts(before), -1);
    lastHeard.put(node, now);
  }

  private static Counts counts(NodeStatus status) {
    return new Counts(
        status.getRenewals(), status.getSignaturesMade(), status.getSignaturesChecked());
  }
}
