package org.keelrow.drill;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.Stream;

/** The main figures of a report, as lines for a terminal. */
final class Summaries {
  private static final List<String> KINDS =
      List.of("update", "open", "close", "handoff", "reroute", "resize", "trade", "mark");
  private static final List<String> SECTIONS =
      List.of(
          "book",
          "ledger",
          "deadlines",
          "totals",
          "disputes",
          "pots",
          "exit",
          "installs",
          "faults",
          "outages",
          "acts",
          "audit");

  private Summaries() {}

  static String phase(JsonNode phase) {
    double seconds = phase.path("seconds").asDouble();
    StringBuilder text = new StringBuilder(phase.path("name").asText() + ": ");
    if (phase.has("system_rss_mb")) {
      text.append(
          "%.1f cores and %d MB; "
              .formatted(
                  phase.path("system_cpu_s").asDouble() / seconds,
                  phase.path("system_rss_mb").asLong()));
    }
    text.append("the driver %.1f cores".formatted(phase.path("driver_cpu_s").asDouble() / seconds));
    for (String kind : KINDS) {
      JsonNode meter = phase.path(kind);
      if (meter.path("offered").asLong() > 0) {
        text.append(
            "%n  %-8s %d of %d confirmed, p50 %.1f ms, p99 %.1f ms, max %.1f ms %s"
                .formatted(
                    kind,
                    meter.path("confirmed").asLong(),
                    meter.path("offered").asLong(),
                    meter.path("p50_ms").asDouble(),
                    meter.path("p99_ms").asDouble(),
                    meter.path("max_ms").asDouble(),
                    meter.path("failures"))
                .stripTrailing());
      }
    }
    if (phase.at("/margin_steps/due").asLong() > 0) {
      text.append("%n  margin   %s".formatted(phase.get("margin_steps")));
    }
    if (phase.has("busy")) {
      text.append("%n  busy     %s".formatted(phase.get("busy")));
    }
    return text.toString();
  }

  static List<String> whole(JsonNode report) {
    return Stream.concat(
            report.path("phases").valueStream().map(Summaries::phase),
            SECTIONS.stream().filter(report::has).map(name -> name + ": " + report.get(name)))
        .toList();
  }
}
