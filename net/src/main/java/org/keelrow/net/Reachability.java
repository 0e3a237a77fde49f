package org.keelrow.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What one transport's dials have shown to be wrong, once it has lasted. From any thread. */
final class Reachability {
  private static final Logger LOG = LoggerFactory.getLogger(Reachability.class);
  private static final int MOST_FAILURES = 1024;

  /** A peer that nothing has dialled for this long is no longer missed. */
  private static final Duration FORGOTTEN_AFTER = Duration.ofMinutes(1);

  private record Failure(long since, long latest, String why, boolean standing) {}

  private final Transport transport;
  private final Warnings warnings = new Warnings(LOG);

  // Guarded by this. Failures outlive their links, since some callers make one for each try.
  private final SequencedMap<Endpoint, Failure> failures = new LinkedHashMap<>();
  private final Map<Link, Candidates> misled = new HashMap<>();
  private final Map<Link, String> badNames = new HashMap<>();

  private volatile boolean spansMachines;

  Reachability(Transport transport) {
    this.transport = transport;
  }

  /**
   * @param began when the dial began, by {@link System#nanoTime}
   */
  synchronized void onFailed(Link link, long began, String why) {
    if (link.kind == Link.Kind.PROBE) {
      return;
    }
    forgetOld();
    Failure before = failures.get(link.endpoint());
    boolean standing = link.kind != Link.Kind.ON_DEMAND;
    var now = new Failure(before == null ? began : before.since, System.nanoTime(), why, standing);
    failures.putLast(link.endpoint(), now);
    if (hasLasted(now) && (before == null || !hasLasted(before))) {
      String line = describe(link.endpoint(), now);
      if (standing) {
        LOG.warn("Cannot dial {}", line);
      } else {
        warnings.warn("Cannot dial {}", line);
      }
    }
  }

  /** There is a connection with the endpoint. */
  synchronized void onConnected(Endpoint endpoint) {
    Failure before = failures.remove(endpoint);
    if (before != null && before.standing && hasLasted(before)) {
      LOG.info("Reached {} again", endpoint);
    }
  }

  /**
   * A peer has proved its identity.
   *
   * @param misleading the host whose name did not lead there, if any
   */
  synchronized void onAnswered(Link link, InetSocketAddress at, @Nullable Candidates misleading) {
    if (!spansMachines && link.kind.isConfigured()) {
      spansMachines = at.isUnresolved() || !Resolver.isThisMachine(at.getAddress());
    }
    if (misleading == null) {
      forgetName(link);
    } else if (misled.putIfAbsent(link, misleading) == null) {
      watchName(link, misleading);
    }
  }

  synchronized void forget(Endpoint endpoint) {
    failures.remove(endpoint);
  }

  synchronized void onClosed(Link link) {
    forgetName(link);
    if (link.kind == Link.Kind.CONFIGURED || link.kind == Link.Kind.LISTED) {
      failures.remove(link.endpoint());
    }
  }

  /** Each endpoint that it cannot dial, with the cause. Those of the config come first. */
  synchronized List<String> unreached() {
    forgetOld();
    return failures.entrySet().stream()
        .filter(entry -> hasLasted(entry.getValue()))
        .sorted(
            Comparator.comparing((Map.Entry<Endpoint, Failure> entry) -> !entry.getValue().standing)
                .thenComparing(entry -> entry.getKey().address().toString()))
        .map(entry -> describe(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** What is wrong with each name that it has had to do without. */
  synchronized List<String> badNames() {
    return badNames.values().stream().sorted().toList();
  }

  /** Whether a process that the config names has answered from another machine. */
  boolean spansMachines() {
    return spansMachines;
  }

  /** A connection can last for months, so the name is asked for again until it is mended. */
  private void watchName(Link link, Candidates host) {
    var lookUp = transport.resolver.lookUp(host.address, link.kind.isConfigured());
    Runnable judge = () -> judgeName(link, host, lookUp.isDone() ? lookUp.join() : null);
    CompletableFuture.delayedExecutor(transport.patienceMillis(), MILLISECONDS, transport::execute)
        .execute(judge);
  }

  private synchronized void judgeName(
      Link link, Candidates host, @Nullable List<InetAddress> answer) {
    if (!host.equals(misled.get(link))) {
      return;
    }
    if (answer != null && !host.wereInVain(answer)) {
      forgetName(link);
      return;
    }
    String why =
        Causes.oneLine(Resolver.describe(host.address, answer))
            + (answer == null || answer.isEmpty() ? "" : ", where the peer did not answer");
    if (!badNames.containsValue(why)) {
      warnings.warn("Using the last address that worked, since {}", why);
    }
    badNames.put(link, why);
    watchName(link, host);
  }

  private void forgetName(Link link) {
    misled.remove(link);
    badNames.remove(link);
  }

  private void forgetOld() {
    long oldest = System.nanoTime() - FORGOTTEN_AFTER.toNanos();
    while (failures.size() > MOST_FAILURES
        || (!failures.isEmpty() && failures.firstEntry().getValue().latest - oldest < 0)) {
      failures.pollFirstEntry();
    }
  }

  private boolean hasLasted(Failure failure) {
    return failure.latest - failure.since >= MILLISECONDS.toNanos(transport.patienceMillis());
  }

  private static String describe(Endpoint endpoint, Failure failure) {
    return Causes.oneLine(endpoint.address() + " (" + failure.why + ")");
  }
}
