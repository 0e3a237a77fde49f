package org.keelrow.node;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Problem;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Profile;

/**
 * Which other nodes do not answer, for the operator's eyes only: no party acts on it. It pings the
 * neighbouring hubs when they have been quiet, and anyone for whom a request waits. A trader may be
 * switched off, so its silence is no problem.
 */
final class Silences {
  private static final Duration QUIET_AT_A_HUB = Duration.ofSeconds(5);

  /** Longer, since a hub has thousands of traders. */
  private static final Duration QUIET_AT_A_TRADER = Duration.ofSeconds(20);

  private static final Duration BETWEEN_PINGS = Duration.ofSeconds(3);
  private static final Duration BETWEEN_URGENT_PINGS = Duration.ofMillis(400);
  private static final Duration SILENT_AFTER = Duration.ofSeconds(10);
  private static final Duration FORGOTTEN_AFTER = Duration.ofSeconds(30);

  /**
   * An overload makes every request slow, and must not get a ping to each peer on top. So only a
   * quiet spell has many in hand for peers that answer. See journal/quiet-nodes.md.
   */
  private static final Duration EACH_NEW_URGENT_PING = Duration.ofMillis(500);

  static final int URGENT_PINGS_IN_HAND = 32;

  /** So that a pause of this process blames nobody. */
  private static final int PINGS_FOR_SILENCE = 4;

  private static final int NAMED = 5;

  interface Pinger {
    void ping(int from, int to);
  }

  private static final class Watched {
    volatile long heardNanos;

    // Guarded by the outer object.
    long wantedNanos;
    long firstPingNanos;
    long lastPingNanos;
    int pings;

    int unanswered() {
      return heardNanos - firstPingNanos >= 0 ? 0 : pings;
    }
  }

  private final Directory directory;
  private final Pinger pinger;
  private final LongSupplier clock;
  private final Map<Fingerprint, Watched> byNode = new ConcurrentHashMap<>();

  /** Each neighbouring hub on another node, with a party of this one that it has a channel with. */
  private volatile Map<Integer, Integer> neighbours = Map.of();

  /** The time until which urgent pings have used up their pace. Guarded by this. */
  private long spentUntil;

  Silences(Directory directory, Pinger pinger, LongSupplier nanos) {
    this.directory = directory;
    this.pinger = pinger;
    this.clock = nanos;
    this.spentUntil = nanos.getAsLong();
  }

  void onHeard(Fingerprint node) {
    if (byNode.get(node) instanceof Watched watched) {
      watched.heardNanos = clock.getAsLong();
    }
  }

  /** About once a second. */
  void turn(Set<Integer> hosted) {
    Map<Integer, Integer> now = new TreeMap<>();
    for (int account : hosted) {
      directory.hubNeighbours(account).keySet().forEach(hub -> now.put(hub, account));
    }
    now.keySet().removeIf(hosted::contains);
    neighbours = now;
    now.forEach(
        (hub, account) -> {
          Duration quiet = directory.offer(account) == null ? QUIET_AT_A_TRADER : QUIET_AT_A_HUB;
          if (isDue(nodeOf(hub), quiet, BETWEEN_PINGS, () -> true)) {
            pinger.ping(account, hub);
          }
        });
    forgetOld();
  }

  void ping(int account, int other) {
    if (isDue(nodeOf(other), BETWEEN_URGENT_PINGS, BETWEEN_URGENT_PINGS, this::takeUrgentPing)) {
      pinger.ping(account, other);
    }
  }

  /** The time since the first ping that a party's node has not answered. */
  synchronized Duration of(int other) {
    return byNode.get(nodeOf(other)) instanceof Watched node && node.unanswered() > 0
        ? Duration.ofNanos(clock.getAsLong() - node.firstPingNanos)
        : Duration.ZERO;
  }

  int count() {
    return silentNeighbours().size();
  }

  @Nullable Problem problem() {
    List<Integer> silent = silentNeighbours();
    if (silent.isEmpty()) {
      return null;
    }
    String named =
        silent.stream()
            .limit(NAMED)
            .map(hub -> "%s for %d s".formatted(profile(hub).name(), of(hub).toSeconds()))
            .collect(joining(", "));
    return Problem.warning(
        "neighbour_silent",
        "has had no answer from its neighbour "
            + named
            + (silent.size() > NAMED ? ", and %d more".formatted(silent.size() - NAMED) : ""));
  }

  private synchronized List<Integer> silentNeighbours() {
    return neighbours.keySet().stream()
        .filter(
            hub ->
                byNode.get(nodeOf(hub)) instanceof Watched node
                    && node.unanswered() >= PINGS_FOR_SILENCE
                    && of(hub).compareTo(SILENT_AFTER) >= 0)
        .toList();
  }

  private synchronized boolean takeUrgentPing() {
    long now = clock.getAsLong();
    long price = EACH_NEW_URGENT_PING.toNanos();
    long owed = Math.max(0, spentUntil - now) + price;
    boolean may = owed <= URGENT_PINGS_IN_HAND * price;
    spentUntil = may ? now + owed : spentUntil;
    return may;
  }

  /**
   * @param mayBegin is asked before a ping to a node that has answered all earlier ones
   */
  private synchronized boolean isDue(
      Fingerprint id, Duration quiet, Duration between, BooleanSupplier mayBegin) {
    long now = clock.getAsLong();
    Watched node = byNode.get(id);
    if (node == null) {
      node = new Watched();
      node.heardNanos = now - BETWEEN_URGENT_PINGS.toNanos();
      byNode.put(id, node);
    }
    node.wantedNanos = now;
    int unanswered = node.unanswered();
    if (unanswered == 0
        ? now - node.heardNanos < quiet.toNanos() || !mayBegin.getAsBoolean()
        : now - node.lastPingNanos < between.toNanos()) {
      return false;
    }
    node.firstPingNanos = unanswered == 0 ? now : node.firstPingNanos;
    node.lastPingNanos = now;
    node.pings = unanswered + 1;
    return true;
  }

  private synchronized void forgetOld() {
    long now = clock.getAsLong();
    byNode.values().removeIf(node -> now - node.wantedNanos > FORGOTTEN_AFTER.toNanos());
  }

  private Fingerprint nodeOf(int account) {
    return Fingerprint.of(profile(account).node().encode());
  }

  private Profile profile(int account) {
    return Objects.requireNonNull(directory.listing(account)).profile();
  }
}
