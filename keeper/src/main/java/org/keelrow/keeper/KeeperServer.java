package org.keelrow.keeper;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.damage.Scrubber;
import org.keelrow.keeper.disk.Limits;
import org.keelrow.keeper.disk.Vault;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Problem;
import org.keelrow.net.ProcessConfig.Served;
import org.keelrow.net.Scrape;
import org.keelrow.net.Transport;
import org.rocksdb.RocksDBException;

/** A keeper's backup service: holds the logs of the nodes that it serves. */
public final class KeeperServer implements AutoCloseable {
  /** How long a stop waits for peers to take its pledges. */
  private static final Duration LEAVING = Duration.ofSeconds(2);

  private final Transport transport;
  private final Mending mending;
  private final Vault vault;
  private final SyncLoop loop;
  private final Peers peers;
  private final Quotas quotas;
  private final Refills refills;
  private final SealCheck sealCheck;
  private final Uploads uploads = new Uploads();
  private final Transport.Listener listener;

  /**
   * Recovers the data folder and starts to serve. The transport is for dialling other keepers, and
   * closing the server closes it too.
   *
   * @throws IllegalArgumentException if a node is not listed with two other keepers
   */
  public KeeperServer(
      Transport transport, Address listen, Path data, List<Served> nodes, Limits limits)
      throws IOException {
    Roster roster = Roster.of(nodes, transport.identity().fingerprint());
    this.transport = transport;
    mending = new Mending(data);
    mending.prepare(roster.peersByNode().keySet());
    vault = new Vault(data, limits);
    Stream.concat(vault.nodes().stream(), roster.peersByNode().keySet().stream())
        .forEach(node -> mending.tell(node, vault.replica(node)));
    loop = new SyncLoop(vault, transport.identity());
    peers = new Peers(transport, vault, loop);
    peers.use(roster);
    quotas = new Quotas(vault, loop, peers::roster, data);
    refills = new Refills(vault, loop, quotas);
    listener =
        loop.transport()
            .listen(
                listen,
                peer -> peers.roster().admitted().contains(peer),
                new Requests(vault, loop, peers, uploads, refills, quotas));
    loop.start(peers::tick);
    sealCheck = new SealCheck(vault, loop);
  }

  public Endpoint endpoint() {
    return listener.endpoint();
  }

  /** Changes which nodes it serves, or their other keepers. It deletes no records. */
  public void serve(List<Served> nodes) {
    Roster roster = Roster.of(nodes, transport.identity().fingerprint());
    loop.execute(
        () -> {
          roster.peersByNode().keySet().forEach(node -> mending.tell(node, vault.replica(node)));
          peers.use(roster);
        });
  }

  /** Whether it has caught up for this node since it started. */
  public boolean counts(Fingerprint node) {
    return loop.call(() -> peers.roster().serves(node) && vault.replica(node).counts());
  }

  @Override
  public void close() throws IOException {
    leave();
    halt();
  }

  /** Stops without a last pledge. */
  void halt() throws IOException {
    sealCheck.close();
    listener.close();
    quotas.close();
    refills.close();
    peers.close();
    loop.close();
    transport.close();
    uploads.close();
    vault.close();
  }

  /** Null unless it cannot save for one of its nodes. */
  @Nullable Problem peersProblem() {
    return loop.call(() -> Optional.ofNullable(Holdups.problem(vault, peers.roster())))
        .orElse(null);
  }

  /** Null unless the records of one of its nodes differ from their seal. */
  @Nullable Problem recordsProblem() {
    long damaged =
        loop.call(
            () -> replicas().filter(each -> each.condition() == Replica.Condition.DAMAGED).count());
    return damaged == 0
        ? null
        : Problem.fault(
            "disk_damaged",
            "has damaged records of " + damaged + " of its nodes, and needs a copy from a peer");
  }

  /** Null unless one of its nodes has gone on without saves that it holds. */
  @Nullable Problem forkProblem() {
    List<String> nodes =
        loop.call(peers::forked).stream().map(Fingerprint::brief).sorted().toList();
    return nodes.isEmpty()
        ? null
        : Problem.fault(
            "log_forked",
            "holds saves that the later log of node "
                + String.join(", ", nodes)
                + " lacks, and may have their only copy. Do not delete its data");
  }

  void report(Scrape scrape) {
    new Figures(vault, loop, quotas).addTo(scrape, peers.roster().peersByNode().keySet());
  }

  @Nullable Problem quotaProblem() {
    long over =
        loop.call(
            () ->
                peers.roster().peersByNode().keySet().stream()
                    .filter(node -> quotas.excess(node) != null)
                    .count());
    return over == 0
        ? null
        : Problem.fault("quota", "has too little quota or disk for " + over + " of its nodes");
  }

  /** One pass of the scrubber. */
  void check(Scrubber scrubber) throws IOException, RocksDBException {
    mending.stopIfReadableAgain();
    vault.check(scrubber);
  }

  Vault vault() {
    return vault;
  }

  SyncLoop loop() {
    return loop;
  }

  /** With a peer away, an idle pledge lets it count after a restart even if its node has died. */
  private void leave() {
    long giveUp = System.nanoTime() + LEAVING.toNanos();
    loop.execute(() -> replicas().forEach(Replica::leave));
    while (System.nanoTime() - giveUp < 0
        && loop.call(() -> replicas().anyMatch(Replica::needsCover))) {
      LockSupport.parkNanos(LEAVING.toNanos() / 100);
    }
  }

  /** On the loop. */
  private Stream<Replica> replicas() {
    return peers.roster().peersByNode().keySet().stream().map(vault::replica);
  }
}
