package org.keelrow.drill.remote;

import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.ToDoubleFunction;
import org.keelrow.deploy.Home;
import org.keelrow.drill.remote.Gauge.Total;
import org.keelrow.drill.run.Hooks;
import org.keelrow.drill.run.Run;
import org.keelrow.drill.scenario.Exit;
import org.keelrow.net.Address;
import org.keelrow.net.Consumption;

/** Asks each process's monitor what it has used, and adds that to the finished report. */
final class Gauges implements Hooks, AutoCloseable {
  private static final Duration SHORTEST_GAP = Duration.ofSeconds(1);
  private static final Duration GAP_A_PROCESS = Duration.ofNanos(2_500_000);
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final ObjectMapper JSON = new ObjectMapper();

  private record Watched(String name, boolean isNode, String host, URI usage, Gauge gauge) {
    /** Ledger, keeper, hub or trader. */
    String kind() {
      return name.replaceFirst("s?-.*", "");
    }
  }

  private final Run run;
  private final List<Watched> processes = new ArrayList<>();
  private final OutageLog outages;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final ExecutorService askers = Executors.newVirtualThreadPerTaskExecutor();
  private final long started = System.nanoTime();
  private volatile boolean pastTimeZero;

  /** Starts to ask, one process after another. */
  Gauges(Run run, List<Home> homes) {
    this.run = run;
    this.outages = new OutageLog(run);
    for (Home home : homes) {
      Address monitor = home.config().monitor();
      if (monitor != null && monitor.host().equals(home.config().listen().host())) {
        URI usage = URI.create("http://" + monitor + "/usage");
        processes.add(new Watched(home.name(), home.isNode(), monitor.host(), usage, new Gauge()));
      }
    }
    Duration gap =
        Collections.max(List.of(SHORTEST_GAP, GAP_A_PROCESS.multipliedBy(processes.size())));
    for (int i = 0; i < processes.size(); i++) {
      Watched process = processes.get(i);
      Duration first = gap.multipliedBy(i).dividedBy(processes.size());
      var _ = askers.submit(() -> watch(process, first, gap));
    }
  }

  @Override
  public void atTimeZero() {
    pastTimeZero = true;
  }

  @Override
  public void report(ObjectNode report) {
    outages.report(report);
    if (processes.isEmpty()) {
      return;
    }
    ObjectNode book = report.withObjectProperty("book");
    busy(book, started, started + Math.round(book.path("seconds").asDouble() * 1e9));
    double fromS = 0;
    for (JsonNode phase : report.path("phases")) {
      long from = run.nanosAt(fromS);
      fromS += phase.path("seconds").asDouble();
      long until = run.nanosAt(fromS);
      ((ObjectNode) phase)
          .put("system_cpu_s", Math.round(sum(processes, from, until, Total::cpuMs)) / 1000.0);
      busy((ObjectNode) phase, from, until);
    }
    ObjectNode entry = report.withObjectProperty("exit");
    if (entry.path("armed_repaid_s").asDouble() > 0) {
      Exit timed = Exit.of(run.scenario()).orElseThrow();
      perLease(entry, timed, "cpu_ms_per_lease", processes, Total::cpuMs);
      // A machine's processes all report its disk.
      Map<String, Watched> byHost = new TreeMap<>();
      processes.forEach(each -> byHost.put(each.host, each));
      perLease(entry, timed, "disk_bytes_per_lease", byHost.values(), Total::diskBytes);
    }
  }

  @Override
  public void close() {
    askers.shutdownNow();
    http.shutdownNow();
  }

  /** Nodes' outages are seen at their APIs. Another's counts from its last good answer. */
  private Void watch(Watched process, Duration first, Duration gap) throws InterruptedException {
    Thread.sleep(first);
    long servedAt = System.nanoTime();
    boolean away = false;
    while (true) {
      Optional<Consumption> answer = ask(process);
      long now = System.nanoTime();
      answer.ifPresent(used -> process.gauge.add(now, used));
      if (answer.filter(Consumption::ready).isPresent()) {
        if (away) {
          outages.add(process.name, servedAt);
        }
        servedAt = now;
        away = false;
      } else {
        away = pastTimeZero && !process.isNode;
      }
      Thread.sleep(away ? SHORTEST_GAP : gap);
    }
  }

  private Optional<Consumption> ask(Watched process) throws InterruptedException {
    try {
      HttpRequest request = HttpRequest.newBuilder(process.usage).timeout(PATIENCE).build();
      byte[] body = http.send(request, BodyHandlers.ofByteArray()).body();
      return Optional.of(JSON.readValue(body, Consumption.class));
    } catch (IOException away) {
      return Optional.empty();
    }
  }

  private void perLease(
      ObjectNode exit,
      Exit timed,
      String name,
      Collection<Watched> of,
      ToDoubleFunction<Total> figure) {
    double seconds = exit.path("armed_repaid_s").asDouble();
    double leases = exit.path("contracts").asDouble();
    double atS = timed.atS();
    Exit.Span baseline = timed.baseline();
    double all = sum(of, run.nanosAt(atS), run.nanosAt(atS + seconds), figure);
    double calm = sum(of, run.nanosAt(baseline.fromS()), run.nanosAt(baseline.untilS()), figure);
    double usual = baseline.seconds() == 0 ? 0 : calm * seconds / baseline.seconds();
    exit.put(name, Math.round(all / leases * 100) / 100.0)
        .put("extra_" + name, Math.round((all - usual) / leases * 100) / 100.0);
  }

  private static double sum(
      Collection<Watched> of, long from, long until, ToDoubleFunction<Total> figure) {
    return of.stream().mapToDouble(each -> each.gauge.between(from, until, figure)).sum();
  }

  private void busy(ObjectNode entry, long from, long until) {
    ObjectNode busy = entry.putObject("busy");
    Map<String, List<Watched>> byKind =
        new TreeMap<>(processes.stream().collect(groupingBy(Watched::kind)));
    byKind.forEach(
        (kind, all) -> {
          List<Watched> rising =
              all.stream()
                  .sorted(Comparator.comparingLong(each -> percent(each, from, until)))
                  .toList();
          busy.putObject(kind)
              .put("median", percent(rising.get(rising.size() / 2), from, until))
              .put("most", percent(rising.getLast(), from, until))
              .put("busiest", rising.getLast().name);
        });
  }

  private static long percent(Watched process, long from, long until) {
    double all = process.gauge.between(from, until, Total::allTicks);
    return Math.round(
        100 * process.gauge.between(from, until, Total::busyTicks) / Math.max(1, all));
  }
}
