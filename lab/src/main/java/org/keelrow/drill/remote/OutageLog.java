package org.keelrow.drill.remote;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.keelrow.drill.run.Run;

/** Times when processes did not serve, for the report. */
final class OutageLog {
  private final Run run;
  private final List<ObjectNode> outages = new CopyOnWriteArrayList<>();

  OutageLog(Run run) {
    this.run = run;
  }

  /** Notes one that has just ended. */
  void add(String process, long sinceNanos) {
    double seconds = tenths(System.nanoTime() - sinceNanos);
    outages.add(
        JsonNodeFactory.instance
            .objectNode()
            .put("process", process)
            .put("at_s", tenths(sinceNanos - run.nanosAt(0)))
            .put("seconds", seconds));
    run.log("%s serves again after %.1f s".formatted(process, seconds));
  }

  void report(ObjectNode report) {
    report.withArrayProperty("outages").addAll(outages);
  }

  private static double tenths(long nanos) {
    return Math.round(nanos / 1e8) / 10.0;
  }
}
