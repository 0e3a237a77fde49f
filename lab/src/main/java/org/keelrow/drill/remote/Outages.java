package org.keelrow.drill.remote;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.keelrow.api.v1.NodeQuery;
import org.keelrow.drill.run.DrillException;
import org.keelrow.drill.run.Hooks;
import org.keelrow.drill.run.NodeApi;
import org.keelrow.drill.run.Run;
import org.keelrow.drill.run.Threads;

/** Faults that come from outside, as the drill sees them: times when a node does not serve. */
final class Outages implements Hooks {
  private static final Duration PROBE_GAP = Duration.ofMillis(500);

  /** With many nodes each is asked less often, so the driver's own packets stay few. */
  private static final Duration GAP_A_NODE = Duration.ofMillis(1);

  private static final Duration PROBE_PATIENCE = Duration.ofSeconds(3);
  private static final Duration RETURN_PATIENCE = Duration.ofMinutes(5);

  private final Run run;
  private final OutageLog outages;

  Outages(Run run) {
    this.run = run;
    this.outages = new OutageLog(run);
  }

  /** Asks all at once, since a node that has just started is slow to give its first answer. */
  static void awaitServing(List<NodeApi> nodes, Threads threads) {
    nodes.stream()
        .map(node -> threads.start("attach", () -> awaitServing(node)))
        .toList()
        .forEach(Threads::join);
  }

  private static void awaitServing(NodeApi node) {
    long started = System.nanoTime();
    while (!serves(node) || node.isDown()) {
      if (System.nanoTime() - started > RETURN_PATIENCE.toNanos()) {
        throw new DrillException(
            "%s did not serve within %d s.".formatted(node.name(), RETURN_PATIENCE.toSeconds()));
      }
      Threads.sleep(PROBE_GAP);
    }
  }

  @Override
  public void atTimeZero() {
    List<NodeApi> nodes = run.nodes();
    Duration gap = Collections.max(List.of(PROBE_GAP, GAP_A_NODE.multipliedBy(nodes.size())));
    for (int i = 0; i < nodes.size(); i++) {
      NodeApi node = nodes.get(i);
      Duration first = gap.multipliedBy(i).dividedBy(nodes.size());
      run.threads().start("outages", () -> watch(node, first, gap));
    }
  }

  @Override
  public void atLastPhaseEnd() {
    run.log("waiting until every node serves");
    awaitServing(run.nodes(), run.threads());
  }

  @Override
  public void report(ObjectNode report) {
    outages.report(report);
  }

  private void watch(NodeApi node, Duration first, Duration gap) {
    Threads.sleep(first);
    while (true) {
      Threads.sleep(gap);
      long asked = System.nanoTime();
      if (!serves(node)) {
        node.setFaults(true, false);
        run.log(node.name() + " does not serve");
        while (!serves(node)) {
          Threads.sleep(PROBE_GAP);
        }
        outages.add(node.name(), asked);
        node.setFaults(false, false);
      }
    }
  }

  private static boolean serves(NodeApi node) {
    try {
      return node.client()
          .calls()
          .withDeadlineAfter(PROBE_PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
          .getNode(NodeQuery.getDefaultInstance())
          .getReady();
    } catch (StatusRuntimeException away) {
      return false;
    }
  }
}
