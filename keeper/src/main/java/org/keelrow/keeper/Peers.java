package org.keelrow.keeper;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.client.CatchUp;
import org.keelrow.keeper.disk.Vault;
import org.keelrow.keeper.quorum.Acceptor;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Promise;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.keeper.quorum.Status;
import org.keelrow.keeper.quorum.Witness;
import org.keelrow.keeper.seal.Proofs;
import org.keelrow.keeper.wire.Download;
import org.keelrow.keeper.wire.Patience;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Transport;
import org.keelrow.net.Warnings;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs an {@link Acceptor} for each served log, and connects it to that log's other keepers. Runs
 * on the {@link SyncLoop}.
 */
final class Peers implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Peers.class);
  private static final Warnings WARNINGS = new Warnings(LOG);
  private static final int MAX_CATCH_UPS = 3;

  // Half a minute, and ten minutes.
  private static final int GUESTS_QUIET_TICKS = 300;
  private static final int GUESTS_MOST_TICKS = 6000;

  /** One log, for as long as the config names it. */
  final class ServedLog implements Acceptor.Host, Witness {
    final Fingerprint id;
    final Replica replica;
    final Acceptor acceptor;
    private final List<Path> setsAside;

    /** Apart, so that its slow keepers win no time for those of other logs. */
    private final Patience guestsPatience = new Patience();

    private int quietTicks;
    private boolean isAwaited = ticks < GUESTS_QUIET_TICKS;
    private List<Endpoint> dialled = List.of();
    private boolean announced;
    private boolean hasCaughtUp;
    private boolean wasDamaged;

    /** Until then, the list of its history lacks what it copied to become current. */
    private @Nullable Future<?> copyShown;

    /** Where it ended when it last refused a later log. */
    private @Nullable Position forkedAt;

    private ServedLog(Fingerprint id) {
      this.id = id;
      replica = vault.replica(id);
      setsAside = damaged.setsOf(id);
      Fingerprint self = transport.identity().fingerprint();
      acceptor = new Acceptor(self, random.nextLong(), replica, this, this);
    }

    String node() {
      return roster.name(id);
    }

    /** The config may name the log's second key at any time. */
    Proofs proofs() {
      return roster.proofs(id);
    }

    @Override
    public boolean isGenuine(Promise promise) {
      return proofs().isGenuine(promise);
    }

    @Override
    public OptionalLong savedBefore(Entry entry) {
      return proofs().knowing(replica.promise()).savedBefore(entry);
    }

    boolean hasPeer(Fingerprint keeper) {
      return acceptor.peers().stream().anyMatch(peer -> peer.fingerprint().equals(keeper));
    }

    boolean isCurrent() {
      return acceptor.status() == Status.CURRENT;
    }

    /** Whether it has been current, with all the history, at any time since the start. */
    boolean hasCaughtUp() {
      return hasCaughtUp;
    }

    /**
     * Whether its problems keep the keeper from being ready. A guest can cause any of them, so its
     * own do only while it catches up after the start.
     */
    boolean decidesReadiness() {
      return isAwaited || !roster.isGuest(id);
    }

    boolean isDamaged() {
      return replica.condition() == Replica.Condition.DAMAGED;
    }

    /** Whether its node has gone on in a later epoch, with a log that this keeper refuses. */
    boolean isForked() {
      return replica.head().equals(forkedAt) && replica.promise().epoch() > replica.head().epoch();
    }

    @Override
    public boolean send(Endpoint peer, Message.Probe probe) {
      PeerLink link = links.get(peer);
      if (link == null || !link.isConnected()) {
        return false;
      }
      loop.afterSync(() -> link.send(id, probe));
      return true;
    }

    @Override
    public boolean pull(Endpoint peer) {
      if (closed || catchingUp.contains(id) || !turns.makeRoomFor(id)) {
        return false;
      }
      logs.putLast(id, this); // So that every log gets its turn.
      Download download =
          new Download(transport, peer, id, roster.isGuest(id) ? guestsPatience : patience);
      catchingUp.add(id);
      turns.begin(id, download::close);
      threads.execute(() -> catchUp(peer, download));
      return true;
    }

    @Override
    public boolean hasFilesAside() {
      return replica.isBlank() && setsAside.stream().anyMatch(Files::exists);
    }

    private void tick(Predicate<Fingerprint> hasHistory) {
      acceptor.tick();
      boolean isAtWork =
          catchingUp.contains(id) || replica.condition() == Replica.Condition.UNCHECKED;
      quietTicks = isAtWork ? 0 : quietTicks + 1;
      isAwaited &= !isCurrent() && quietTicks < GUESTS_QUIET_TICKS && ticks < GUESTS_MOST_TICKS;
      announced &= isCurrent();
      if (!isCurrent()) {
        copyShown = null;
      } else if (copyShown == null) {
        copyShown = vault.commitsShown();
      }
      if (!announced
          && copyShown != null
          && copyShown.isDone()
          && hasHistory.test(id)
          && isCurrent()) {
        announced = true;
        hasCaughtUp = true;
        LOG.info("Caught up for node {}, at entry {}", node(), replica.head().seq());
      }
      if (isDamaged() && !wasDamaged) {
        LOG.error(
            "The records of node {} differ from their seal, so they will be copied from a peer",
            node());
      }
      wasDamaged = isDamaged();
    }

    private void catchUp(Endpoint source, Download peer) {
      try (peer) {
        new StoredLog(vault, loop, quotas, id, node()).catchUpFrom(peer, proofs()).run();
      } catch (IOException e) {
        WARNINGS.warn(
            "Catching up for node {} from keeper {} will be retried: {}",
            node(),
            source,
            e.getMessage());
        if (e instanceof CatchUp.Forked) {
          loop.execute(() -> forkedAt = replica.head());
        }
      } catch (InterruptedException closing) {
        Thread.currentThread().interrupt();
      }
      loop.execute(
          () -> {
            catchingUp.remove(id);
            turns.end(id);
          });
    }
  }

  private final Transport transport;
  private final Patience patience = new Patience();
  private final Vault vault;
  private final SyncLoop loop;
  private final Quotas quotas;
  private final Turns turns =
      new Turns(MAX_CATCH_UPS, log -> roster().isGuest(log), System::nanoTime);
  private final DamagedFiles damaged;
  private final RandomGenerator random = new SecureRandom();
  private final Map<Endpoint, PeerLink> links = new HashMap<>();
  private final LinkedHashMap<Fingerprint, ServedLog> logs = new LinkedHashMap<>();
  private final Set<Fingerprint> catchingUp = new HashSet<>();
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("catch-up-", 0).factory());
  private volatile Roster roster = Roster.of(List.of());
  private volatile Set<Fingerprint> admitted = Set.of();
  private volatile Set<Fingerprint> stalled = Set.of();
  private long ticks;
  private boolean closed;

  Peers(Transport transport, Vault vault, SyncLoop loop, Quotas quotas, DamagedFiles damaged) {
    this.quotas = quotas;
    this.transport = transport;
    this.vault = vault;
    this.loop = loop;
    this.damaged = damaged;
  }

  /** From any thread. */
  Roster roster() {
    return roster;
  }

  /** Whether this is a served node, or one of their keepers. From any thread. */
  boolean admits(Fingerprint identity) {
    return admitted.contains(identity);
  }

  /** Whether a log seems to have no quorum until this keeper votes. From any thread. */
  boolean isWaitedFor(Fingerprint log) {
    return stalled.contains(log);
  }

  @Nullable ServedLog log(Fingerprint id) {
    return logs.get(id);
  }

  List<ServedLog> logs() {
    return List.copyOf(logs.values());
  }

  void use(Roster next) {
    roster = next;
    logs.keySet().retainAll(next.byLog().keySet());
    for (var node : next.byLog().values()) {
      Acceptor acceptor = logs.computeIfAbsent(node.logId(), ServedLog::new).acceptor;
      boolean isGuest = next.isGuest(node.logId());
      acceptor.seed(isGuest ? List.of() : node.keepers());
      acceptor.hint(isGuest ? node.keepers() : List.of());
    }
    redial();
  }

  void tick(Predicate<Fingerprint> hasHistory) {
    ticks++;
    logs().forEach(log -> log.tick(hasHistory));
    stalled =
        logs.values().stream()
            .filter(log -> !log.isCurrent() && log.acceptor.isNeededForQuorum())
            .map(log -> log.id)
            .collect(Collectors.toSet());
    if (logs.values().stream().anyMatch(log -> !log.dialled.equals(log.acceptor.peers()))) {
      redial();
    }
  }

  /** From another thread, while the loop still runs. */
  @Override
  public void close() {
    loop.call(() -> closed = true);
    threads.shutdownNow();
    threads.close();
  }

  private void redial() {
    Set<Endpoint> wanted = new HashSet<>();
    for (ServedLog log : logs.values()) {
      log.dialled = log.acceptor.peers();
      wanted.addAll(log.dialled);
    }
    for (Endpoint peer : List.copyOf(links.keySet())) {
      if (!wanted.contains(peer) && links.remove(peer) instanceof PeerLink link) {
        link.close();
      }
    }
    Set<Fingerprint> known = new HashSet<>(roster.logs().keySet());
    wanted.forEach(peer -> known.add(peer.fingerprint()));
    admitted = known;
    wanted.forEach(peer -> links.computeIfAbsent(peer, this::connect));
  }

  private PeerLink connect(Endpoint peer) {
    return new PeerLink(
        handler ->
            roster.configured().contains(peer)
                ? transport.connect(peer, handler)
                : transport.connectToListed(peer, handler),
        (log, summary) -> loop.execute(() -> onSummary(peer, log, summary)));
  }

  private void onSummary(Endpoint from, Fingerprint id, Message.Summary summary) {
    if (logs.get(id) instanceof ServedLog log) {
      log.acceptor.onSummary(from.fingerprint(), summary);
    }
  }
}
