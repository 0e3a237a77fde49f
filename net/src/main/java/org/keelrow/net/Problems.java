package org.keelrow.net;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The one list of a process's {@link Problem}s, which {@code keelrow status}, {@code /ready} and
 * the metrics all show. Any thread may call any method.
 */
public final class Problems {
  private final List<Supplier<@Nullable Problem>> checks = new CopyOnWriteArrayList<>();
  private final Map<String, Problem> raised = new ConcurrentHashMap<>();

  /** Adds a check that gives null while all is well. It runs at every look, so it must be quick. */
  public Problems watch(Supplier<@Nullable Problem> check) {
    checks.add(check);
    return this;
  }

  /** Shows a problem until its cause is cleared, or raised anew. */
  public void raise(Problem problem) {
    raised.put(problem.cause(), problem);
  }

  public void clear(String cause) {
    raised.remove(cause);
  }

  public List<Problem> now() {
    List<Problem> all = new ArrayList<>(raised.values());
    for (var check : checks) {
      Problem found = check.get();
      if (found != null) {
        all.add(found);
      }
    }
    if (EditionInForce.problem() instanceof Problem tooOld) {
      // Waiting would not help, and its advice would mislead.
      all.removeIf(problem -> problem.kind() != Problem.Kind.FAULT);
      all.add(tooOld);
    }
    all.sort(Comparator.comparing(Problem::kind).thenComparing(Problem::cause));
    return all;
  }

  /** Why the process is not ready, or an empty text if it is. */
  public String whyNotReady() {
    return now().stream()
        .filter(Problem::preventsReadiness)
        .map(Problem::detail)
        .collect(joining("; "));
  }

  /** Adds the metrics that every process has. */
  public void addTo(Scrape scrape) {
    List<Problem> all = now();
    boolean ready = all.stream().noneMatch(Problem::preventsReadiness);
    scrape.gauge("ready", "1 if /ready answers 200", ready ? 1 : 0);
    scrape.gauge("version", "1, with the release as a label", 1, "version", Version.CURRENT);
    JvmMetrics.addTo(scrape);
    for (Problem problem : all) {
      String kind = problem.kind().name().toLowerCase(Locale.ROOT);
      scrape.gauge(
          "problem",
          "1 for each problem that it has, by kind and cause",
          1,
          "kind",
          kind,
          "cause",
          problem.cause());
    }
  }
}
