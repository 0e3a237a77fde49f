package org.keelrow.keeper;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.disk.Vault;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.keeper.seal.Proofs;
import org.keelrow.keeper.wire.Download;
import org.keelrow.keeper.wire.Packet;
import org.keelrow.net.Connection;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.FrameHandler;
import org.keelrow.net.Link;
import org.keelrow.net.Transport;
import org.keelrow.net.Warnings;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares each replica with its node's other keepers, and catches it up if the node is not feeding
 * it. Runs on the {@link SyncLoop}.
 */
final class Peers implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Peers.class);
  private static final Warnings WARNINGS = new Warnings(LOG);
  private static final int TICKS_A_SECOND = 10;
  private static final int MAX_CATCH_UPS = 3;

  /** What is known of a node beside its replica. */
  private static final class Node {
    long age;
    long writerHeardAt = -TICKS_A_SECOND;
    boolean counted;
    boolean damaged;

    /** Where its log ended when it last refused a later one. */
    @Nullable Position forkedAt;
  }

  private final Transport transport;
  private final Vault vault;
  private final SyncLoop loop;
  private final Map<Endpoint, Link> links = new HashMap<>();
  private final LinkedHashMap<Fingerprint, Node> nodes = new LinkedHashMap<>();
  private final Set<Fingerprint> catchingUp = new HashSet<>();
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("catch-up-", 0).factory());
  private volatile Roster roster = new Roster(Map.of(), Set.of(), Map.of());
  private boolean closed;

  Peers(Transport transport, Vault vault, SyncLoop loop) {
    this.transport = transport;
    this.vault = vault;
    this.loop = loop;
  }

  /** From any thread. */
  Roster roster() {
    return roster;
  }

  void use(Roster next) {
    Set<Endpoint> wanted = new HashSet<>();
    nodes.keySet().retainAll(next.peersByNode().keySet());
    next.peersByNode()
        .forEach(
            (node, peers) -> {
              wanted.addAll(peers);
              nodes.putIfAbsent(node, new Node());
              if (!roster.serves(node)) {
                vault.rejoin(node);
              } else if (!peers.equals(roster.peers(node))) {
                vault
                    .replica(node)
                    .onPeersChanged(
                        peers.stream()
                            .map(peer -> roster.peerIndex(node, peer.fingerprint()))
                            .toList());
              }
            });
    for (Link link : List.copyOf(links.values())) {
      if (!wanted.contains(link.endpoint())) {
        link.close();
        links.remove(link.endpoint());
      }
    }
    FrameHandler handler = this::onFrame;
    wanted.forEach(peer -> links.computeIfAbsent(peer, _ -> transport.connect(peer, handler)));
    roster = next;
  }

  void onWriterHeard(Fingerprint node) {
    Node known = nodes.get(node);
    if (known != null) {
      known.writerHeardAt = known.age;
    }
  }

  /** The node may be dead, and its last entries then need a peer's word that they are saved. */
  void onConnectionClosed(Fingerprint peer) {
    Node known = nodes.get(peer);
    if (known != null) {
      known.writerHeardAt = -TICKS_A_SECOND;
    }
  }

  /** The nodes that have gone on in a later epoch, with a log that this keeper refuses. */
  List<Fingerprint> forked() {
    List<Fingerprint> forked = new ArrayList<>();
    nodes.forEach(
        (node, known) -> {
          Replica replica = vault.replica(node);
          Position head = replica.head();
          if (head.equals(known.forkedAt) && replica.promise().epoch() > head.epoch()) {
            forked.add(node);
          }
        });
    return forked;
  }

  void tick() {
    new LinkedHashMap<>(nodes).forEach(this::tick);
  }

  /** From another thread, while the loop still runs. */
  @Override
  public void close() {
    loop.call(() -> closed = true);
    threads.shutdownNow();
    threads.close();
  }

  private void tick(Fingerprint node, Node known) {
    Replica replica = vault.replica(node);
    known.age++;
    replica.tick();
    if (replica.counts() && !known.counted) {
      known.counted = true;
      LOG.info("Caught up for node {}, at entry {}", node.brief(), replica.head().seq());
    }
    boolean damaged = replica.condition() == Replica.Condition.DAMAGED;
    if (damaged && !known.damaged) {
      known.counted = false;
      LOG.error(
          "The records of node {} differ from their seal, so they will be copied from a peer",
          node.brief());
    }
    known.damaged = damaged;
    boolean fed = known.age - known.writerHeardAt <= TICKS_A_SECOND;
    boolean inStep = fed && replica.isInStep();
    if (!fed) {
      replica.onWriterSilent();
    }
    boolean due = !inStep && (!damaged || known.age % TICKS_A_SECOND == 1);
    if (due && !closed && catchingUp.size() < MAX_CATCH_UPS && !catchingUp.contains(node)) {
      replica.nextSource().ifPresent(peer -> catchUp(node, known, roster.peers(node).get(peer)));
    }
    boolean settled =
        fed
            ? inStep
            : replica.counts() && replica.shared().size() == replica.stored().tail().size();
    if (!settled || replica.isUnsureOfPeers() || known.age % TICKS_A_SECOND == 0) {
      probe(node, replica.probes());
    }
  }

  private void probe(Fingerprint node, List<Message.Probe> probes) {
    for (int peer = 0; peer < Replica.PEERS; peer++) {
      Link link = links.get(roster.peers(node).get(peer));
      Connection connection = link == null ? null : link.connection();
      byte[] probe = new Packet(node, probes.get(peer)).encode();
      if (connection != null) {
        loop.afterSync(() -> connection.send(probe));
      }
    }
  }

  private void onFrame(Connection from, byte[] frame) {
    Packet packet = Packet.decode(frame);
    loop.execute(
        () -> {
          int peer = roster.peerIndex(packet.node(), from.peer());
          if (peer != Roster.NOT_A_PEER && packet.message() instanceof Message.Summary summary) {
            vault.replica(packet.node()).onSummary(peer, summary, new Proofs(packet.node()));
          }
        });
  }

  private void catchUp(Fingerprint node, Node known, Endpoint source) {
    catchingUp.add(node);
    nodes.putLast(node, known); // So that every node gets its turn.
    threads.execute(
        () -> {
          try (Download peer = new Download(transport, source, node)) {
            new CatchUp(vault, loop, node, peer).run();
          } catch (IOException e) {
            WARNINGS.warn(
                "Catching up for node {} from keeper {} will be retried: {}",
                node.brief(),
                source,
                e.getMessage());
            if (e instanceof CatchUp.Forked) {
              loop.execute(() -> known.forkedAt = vault.replica(node).head());
            }
          } catch (InterruptedException closing) {
            Thread.currentThread().interrupt();
          }
          loop.execute(() -> catchingUp.remove(node));
        });
  }
}
