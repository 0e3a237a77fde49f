package org.keelrow.drill.remote;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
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
  private static final Duration PROBE_PATIENCE = Duration.ofSeconds(3);
  private static final Duration RETURN_PATIENCE = Duration.ofMinutes(5);

  private final Run run;
  private final List<ObjectNode> outages = new CopyOnWriteArrayList<>();

  Outages(Run run) {
    this.run = run;
  }

  /** Asks all at once, since a node that has just started is slow to give its first answer. */
  static void awaitServing(List<NodeApi> nodes, Threads threads) {
    nodes.stream()
        .map(node -> threads.start("attach", () -> awaitServing(node)))
        .toList()
        .forEach(Threads::join);
  }

  private static void awaitServing(NodeApi node) {
    if (!Threads.await(RETURN_PATIENCE, () -> serves(node) && !node.isDown())) {
      throw new DrillException(
          "%s did not serve within %d s.".formatted(node.name(), RETURN_PATIENCE.toSeconds()));
    }
  }

  @Override
  public void atTimeZero() {
    run.nodes().forEach(node -> run.threads().start("outages", () -> watch(node)));
  }

  @Override
  public void atLastPhaseEnd() {
    run.log("waiting until every node serves");
    awaitServing(run.nodes(), run.threads());
  }

  @Override
  public void report(ObjectNode report) {
    report.putArray("outages").addAll(outages);
  }

  private void watch(NodeApi node) {
    // A probe costs a slow node milliseconds, so more drivers do not ask more often.
    Duration gap = PROBE_GAP.multipliedBy(run.share().drivers());
    Threads.sleep(PROBE_GAP.multipliedBy(run.share().index()));
    while (true) {
      Threads.sleep(gap);
      long asked = System.nanoTime();
      if (!serves(node)) {
        node.setFaults(true, false);
        run.log(node.name() + " does not serve");
        while (!serves(node)) {
          Threads.sleep(PROBE_GAP);
        }
        double seconds = tenths(System.nanoTime() - asked);
        outages.add(
            JsonNodeFactory.instance
                .objectNode()
                .put("process", node.name())
                .put("at_s", tenths(asked - run.nanosAt(0)))
                .put("seconds", seconds));
        node.setFaults(false, false);
        run.log("%s serves again after %.1f s".formatted(node.name(), seconds));
      }
    }
  }

  private static double tenths(long nanos) {
    return Math.round(nanos / 1e8) / 10.0;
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
