package org.keelrow.ledger;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.keelrow.ledger.client.Seats;
import org.keelrow.ledger.wire.Request;
import org.keelrow.net.Connection;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.rules.Refusal;

/**
 * The keepers that members' nodes list, and who follows this replica. A keeper of an earlier
 * release cannot follow, and would answer no dispute under a new edition.
 */
final class KeeperRoll {
  private static final int MOST_SHOWN = 8;

  /** The keepers of a serving node's log, as that node told them. */
  record Listed(Fingerprint node, List<Endpoint> keepers) implements Writable {
    static Listed read(In in) {
      return new Listed(readPeer(in), in.list(Request.ListKeepers.MAX_COUNT, Seats::readCard));
    }

    @Override
    public void write(Out out) {
      out.raw(node.bytes()).list(keepers.stream().map(Seats::card).toList());
    }
  }

  /** What one replica has seen. */
  record Report(List<Listed> listed, List<Fingerprint> following) implements Writable {
    static final Report SILENCE = new Report(List.of(), List.of());

    static Report read(In in) {
      return new Report(
          in.list(Integer.MAX_VALUE, Listed::read),
          in.list(Integer.MAX_VALUE, KeeperRoll::readPeer));
    }

    @Override
    public void write(Out out) {
      out.list(listed).count(following.size());
      following.forEach(peer -> out.raw(peer.bytes()));
    }
  }

  private final ReplicaLinks links;
  private final Chain chain;
  private final Map<Connection, List<Endpoint>> followers = new ConcurrentHashMap<>();

  KeeperRoll(ReplicaLinks links, Chain chain) {
    this.links = links;
    this.chain = chain;
  }

  /** Only a member's list counts, or anyone could hold an edition up. */
  void add(Connection follower, List<Endpoint> keepers) {
    followers.put(follower, chain.listedNodes.contains(follower.peer()) ? keepers : List.of());
  }

  void remove(Connection follower) {
    followers.remove(follower);
  }

  Report report() {
    return new Report(
        followers.entrySet().stream()
            .filter(one -> !one.getValue().isEmpty())
            .map(one -> new Listed(one.getKey().peer(), one.getValue()))
            .distinct()
            .toList(),
        followers.keySet().stream().map(Connection::peer).toList());
  }

  /**
   * Refuses with {@code NOT_READY} if a new edition is due, and a listed keeper follows no replica.
   */
  CompletableFuture<Void> requireAll() {
    if (chain.editions().inForce().number() >= chain.editions().supported().number()) {
      return CompletableFuture.completedFuture(null);
    }
    // The upgrade itself names a replica that is silent.
    List<CompletableFuture<Report>> asked =
        links.others().stream()
            .map(
                seat ->
                    links
                        .ask(seat, new Request.AskKeepers(), Report::read)
                        .exceptionally(_ -> Report.SILENCE))
            .toList();
    return CompletableFuture.allOf(asked.toArray(CompletableFuture[]::new))
        .thenRun(
            () ->
                requireAll(
                    Stream.concat(Stream.of(report()), asked.stream().map(CompletableFuture::join))
                        .toList()));
  }

  private static Fingerprint readPeer(In in) {
    return Fingerprint.of(in.raw(Fingerprint.BYTES));
  }

  private static void requireAll(List<Report> reports) {
    Map<Fingerprint, Endpoint> absent = new LinkedHashMap<>();
    reports.stream()
        .flatMap(report -> report.listed.stream())
        .flatMap(one -> one.keepers.stream())
        .forEach(keeper -> absent.put(keeper.fingerprint(), keeper));
    reports.forEach(report -> report.following.forEach(absent::remove));
    Refusal.NOT_READY.unless(
        absent.isEmpty(),
        "not every keeper follows the ledger with this release (%d missing, such as %s)"
            .formatted(absent.size(), absent.values().stream().limit(MOST_SHOWN).toList()));
  }
}
