package org.keelrow.keeper.client;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Promise;
import org.keelrow.keeper.seal.Proofs;
import org.keelrow.keeper.wire.Download;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Transport;
import org.keelrow.net.Warnings;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node must do before its log goes on under a new identity. The new log is made from the
 * node's disk, which may be old, and only the old identity can read what that lacks.
 */
public record Succession(Supplier<List<Endpoint>> keepers, Cache cache) {
  private static final Logger LOG = LoggerFactory.getLogger(Succession.class);
  private static final Warnings WARNINGS = new Warnings(LOG);
  private static final long PAUSE_MILLIS = 500;

  /** Whether this identity has a log yet. Unless the disk says so, it waits for two keepers. */
  public boolean hasBegun(Transport transport) throws InterruptedException {
    Fingerprint node = transport.identity().fingerprint();
    byte[] stored = cache.watermark();
    Watermark at = stored == null ? null : Watermark.decode(node, stored);
    if (at != null && at.position().isSealed() && at.node().equals(node)) {
      return true;
    }
    while (true) {
      Optional<Boolean> begun = askWhetherBegun(transport, keepers.get());
      if (begun.isPresent()) {
        return begun.get();
      }
      WARNINGS.warn("Waiting for two keepers that serve the new identity, of {}", keepers.get());
      Thread.sleep(PAUSE_MILLIS);
    }
  }

  /** Asks each keeper once whether this identity has a log. Empty unless two say the same. */
  public static Optional<Boolean> askWhetherBegun(Transport transport, List<Endpoint> keepers)
      throws InterruptedException {
    int begun = 0;
    int empty = 0;
    for (Endpoint keeper : keepers) {
      try (Download from = new Download(transport, keeper, transport.identity().fingerprint())) {
        boolean isEmpty =
            from.fetch(List.of(Position.START)) instanceof Message.Entries all
                && all.head().equals(Position.START);
        if ((isEmpty ? ++empty : ++begun) > 1) {
          return Optional.of(!isEmpty);
        }
      } catch (IOException e) {
        LOG.debug("Keeper {} is away, or does not serve the new identity yet", keeper);
      }
    }
    return Optional.empty();
  }

  /** The identity under which the disk's records were saved, or this one if they name none. */
  public Fingerprint authorOr(Fingerprint node) {
    return Watermark.decode(node, requireNonNull(cache.watermark())).node();
  }

  /**
   * Whether the node has started on another disk since it left this one. It waits for two keepers,
   * and believes only an epoch that one of these identities, or the disk's, has signed.
   */
  public boolean hasRunElsewhere(Transport transport, Set<Fingerprint> earlier)
      throws InterruptedException {
    Watermark at =
        Watermark.decode(transport.identity().fingerprint(), requireNonNull(cache.watermark()));
    Set<Fingerprint> identities = new HashSet<>(earlier);
    identities.add(at.node());
    for (Fingerprint old : identities) {
      // A later epoch that the disk has noted is no excuse, since a copy can be made in mid-start.
      if (lastEpochOf(old, at.origin(), transport) > at.position().epoch()) {
        return true;
      }
    }
    return false;
  }

  /** Fences every copy that has the old identity, and brings the disk up to date under it. */
  public void catchUp(Transport underOldIdentity) throws InterruptedException {
    KeeperLog.Listener deaf =
        new KeeperLog.Listener() {
          @Override
          public void onSaved(long ticket, byte[] watermark) {}

          @Override
          public void onFenced() {}
        };
    KeeperLog.open(underOldIdentity, keepers, cache, cache, deaf).close();
    cache.sync();
  }

  private long lastEpochOf(Fingerprint old, long origin, Transport transport)
      throws InterruptedException {
    while (true) {
      List<Promise> answers = new ArrayList<>();
      for (Endpoint keeper : keepers.get()) {
        try (Download from = new Download(transport, keeper, old)) {
          if (from.ask(new Message.LastEpoch(origin)) instanceof Message.Fence last
              && new Proofs(old).isGenuine(last.promise())) {
            answers.add(last.promise());
          }
        } catch (IOException e) {
          LOG.warn("Keeper {} is away, or is of an earlier release", keeper);
        }
      }
      if (answers.size() > 1) {
        return answers.stream().mapToLong(Promise::epoch).max().orElseThrow();
      }
      Thread.sleep(PAUSE_MILLIS);
    }
  }
}
