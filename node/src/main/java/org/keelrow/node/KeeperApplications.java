package org.keelrow.node;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.admission.Application;
import org.keelrow.keeper.admission.KeeperOffer;
import org.keelrow.keeper.admission.KeeperOffers;
import org.keelrow.net.ConfigException;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.Problem;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Transport;
import org.keelrow.net.Warnings;
import org.keelrow.protocol.codec.Blob;
import org.slf4j.LoggerFactory;

/**
 * Applies to each keeper in a node's config that does not serve it. It has a transport of its own,
 * and only while it has someone to ask, since it must work before the node's log is open.
 */
final class KeeperApplications implements AutoCloseable {
  private static final Warnings WARNINGS =
      new Warnings(LoggerFactory.getLogger(KeeperApplications.class));
  private static final Duration PAUSE = Duration.ofSeconds(1);

  /** A keeper may have lost its whole folder. */
  private static final Duration ASK_AGAIN = Duration.ofMinutes(10);

  private final ProcessConfig config;
  private final Identity identity;
  private final Supplier<List<Endpoint>> wanted;
  private final Thread thread;

  /** When each keeper last said that it serves the node. */
  private final Map<Endpoint, Long> serving = new HashMap<>();

  private volatile @Nullable Problem problem;
  private @Nullable PartyKeys keys;
  private int applications;

  KeeperApplications(ProcessConfig config, Supplier<List<Endpoint>> wanted) {
    this.config = config;
    this.identity = Identity.read(config.identity());
    this.wanted = wanted;
    this.thread = Thread.ofPlatform().daemon().name("applications").start(this::run);
  }

  @Nullable Problem problem() {
    return problem;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void run() {
    try {
      while (true) {
        if (!toAsk().isEmpty()) {
          try (var transport = new Transport(identity, config.proxy(), 1)) {
            for (var keepers = toAsk(); !keepers.isEmpty(); keepers = toAsk()) {
              ask(transport, keepers);
              Thread.sleep(PAUSE);
            }
          }
          problem = null;
        }
        Thread.sleep(PAUSE);
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private List<Endpoint> toAsk() {
    serving.values().removeIf(at -> System.nanoTime() - at > ASK_AGAIN.toNanos());
    return wanted.get().stream().filter(keeper -> !serving.containsKey(keeper)).toList();
  }

  private void ask(Transport transport, List<Endpoint> keepers) throws InterruptedException {
    Map<Endpoint, KeeperOffer> refusing = notServing(KeeperOffers.ask(transport, keepers));
    if (!refusing.isEmpty() && application() instanceof Application application) {
      refusing =
          notServing(KeeperOffers.apply(transport, List.copyOf(refusing.keySet()), application));
    }
    problem =
        refusing.entrySet().stream()
            .findFirst()
            .map(
                first ->
                    Problem.warning(
                        "not_admitted",
                        "has no place at its keeper at %s: %s"
                            .formatted(
                                first.getKey().address(),
                                first.getValue().refusal().replaceAll("[^ -~]", "?"))))
            .orElse(null);
  }

  private Map<Endpoint, KeeperOffer> notServing(Map<Endpoint, KeeperOffer> offers) {
    Map<Endpoint, KeeperOffer> rest = new LinkedHashMap<>();
    offers.forEach(
        (keeper, offer) -> {
          if (offer.serves()) {
            serving.put(keeper, System.nanoTime());
          } else {
            rest.put(keeper, offer);
          }
        });
    return rest;
  }

  /** Its parties take turns, since the ledger may list only some of them under this node. */
  private @Nullable Application application() {
    try {
      keys = keys == null ? PartyKeys.read(config.nodeSettings().keys()) : keys;
      List<Blob> parties = List.copyOf(keys.signers().keySet());
      return parties.isEmpty()
          ? null
          : Application.sign(
                  identity.fingerprint(),
                  parties.get(Math.floorMod(applications++, parties.size())),
                  keys.logKeysUnder(identity),
                  wanted.get())
              .endorsedBy(identity);
    } catch (ConfigException e) {
      WARNINGS.warn("Cannot apply to a keeper: {}", e.getMessage());
      return null;
    }
  }
}
