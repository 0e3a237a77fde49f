package org.keelrow.keeper;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.damage.Aside;
import org.keelrow.keeper.disk.Vault;
import org.keelrow.keeper.history.Copies;
import org.keelrow.keeper.history.RemoteHolders;
import org.keelrow.keeper.history.Segment;
import org.keelrow.keeper.history.SegmentCall;
import org.keelrow.keeper.history.SegmentFiles;
import org.keelrow.keeper.history.SegmentName;
import org.keelrow.keeper.history.SegmentScrubber;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Problem;
import org.keelrow.net.Transport;
import org.keelrow.net.Warnings;
import org.keelrow.protocol.codec.Malformed;
import org.slf4j.LoggerFactory;

/**
 * Holds the segments of each served log, and fetches from the log's other keepers those that its
 * records list and its disk lacks. None of this holds up a vote, but the keeper is not ready while
 * it lacks one, since an operator may then give up another disk.
 */
final class Histories implements AutoCloseable {
  private static final Warnings WARNINGS = new Warnings(LoggerFactory.getLogger(Histories.class));
  private static final Duration GLANCE = Duration.ofSeconds(2);
  private static final int GLANCES_A_ROUND = 30;
  private static final int MOST_FETCHES_A_LOOK = 1 << 16;

  /** Saves wait while so many are looked up. */
  private static final int MOST_UNSEEN = 256;

  /** The other keepers are busy saving, so it takes at most 50 MB a second from them. */
  private static final long NANOS_PER_BYTE = 20;

  /** What the smallest file takes. */
  private static final int BLOCK_BYTES = 4096;

  private final Transport transport;
  private final Path data;
  private final Vault vault;
  private final SyncLoop loop;
  private final Peers peers;
  private final Map<Fingerprint, OfLog> logs = new ConcurrentHashMap<>();

  private final GuestFetches guestFetches = new GuestFetches();

  /** One for the config's nodes and one for guests, whose lists may be long on purpose. */
  private final ExecutorService threads =
      Executors.newFixedThreadPool(2, Thread.ofPlatform().name("history-", 0).factory());

  private final class OfLog {
    final Fingerprint id;
    final SegmentFiles files;
    final SegmentScrubber scrubber;
    final AtomicLong bytes = new AtomicLong();
    final TailSegments tail = new TailSegments();

    /** How far the disk had all of the list at the last look. */
    volatile @Nullable Segment wholeTo;

    /** How many looks in a row have fetched none of what it lacks. */
    final AtomicLong fruitless = new AtomicLong();

    int glances;

    OfLog(Fingerprint id) {
      this.id = id;
      files = new SegmentFiles(data.resolve("history").resolve(id.toString()));
      scrubber = new SegmentScrubber(files);
    }

    /** On the loop. */
    void followTail() {
      if (peers.log(id) != null) {
        tail.follow(vault.replica(id));
      }
    }

    /**
     * By the list as it is now, unless that has grown by much since the last look. From any thread.
     */
    boolean isWhole() {
      if (!tail.names().stream().allMatch(files::holds)) {
        return false;
      }
      long known =
          wholeTo instanceof Segment end && end.equals(committed(end.name().number()))
              ? end.name().number()
              : 0;
      long furthest = known + MOST_UNSEEN;
      for (Segment next; (next = committed(++known)) != null; ) {
        if (known > furthest || (!next.isRetired() && !files.holds(next.name()))) {
          return false;
        }
      }
      return true;
    }

    /**
     * A guest can list what nobody has. So it holds up only the first catching up since the start,
     * and only until nothing has come for a round.
     */
    boolean isWaitedFor() {
      return !peers.roster().isGuest(id)
          || (fruitless.get() < GLANCES_A_ROUND
              && loop.call(
                  () -> peers.log(id) instanceof Peers.ServedLog log && !log.hasCaughtUp()));
    }

    synchronized void glance() throws IOException, InterruptedException {
      loop.call(
          () -> {
            followTail();
            return true;
          });
      boolean due = glances++ % GLANCES_A_ROUND == 0;
      if (!scrubber.step() || due || !isWhole()) {

        Copies.prune(
            files,
            number -> loop.call(() -> saved(number)).orElse(null),
            () -> Aside.isAnyIn(data));
        Set<SegmentName> held = files.names();
        bytes.set(held.stream().mapToLong(name -> Math.max(BLOCK_BYTES, name.size())).sum());
        List<SegmentName> lacking =
            Stream.concat(
                    tail.names().stream().filter(name -> !held.contains(name)),
                    findLacking(held).stream())
                .toList();
        if (lacking.isEmpty()) {
          fruitless.set(0);
        } else if (peers.roster().isGuest(id)) {
          guestFetches.tryToBegin(id, () -> fetch(lacking));
        } else {
          fetch(lacking);
        }
      }
    }

    /** The newest first. A guest's list may be longer than the heap. */
    private List<SegmentName> findLacking(Set<SegmentName> held) throws InterruptedException {
      Deque<SegmentName> lacking = new ArrayDeque<>();
      Segment whole = null;
      for (long number = 1; committed(number) instanceof Segment next; number++) {
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        if (!next.isRetired() && !held.contains(next.name())) {
          lacking.addFirst(next.name());
        }
        if (lacking.isEmpty()) {
          whole = next;
        } else if (lacking.size() > MOST_FETCHES_A_LOOK) {
          lacking.removeLast();
        }
      }
      wholeTo = whole;
      return List.copyOf(lacking);
    }

    private void fetch(List<SegmentName> lacking) {
      fruitless.incrementAndGet();
      try (var others = new RemoteHolders(transport, id, loop.call(() -> keepersOf(id)))) {
        Copies copies = others.and(files);
        for (SegmentName name : lacking) {
          if (Thread.currentThread().isInterrupted()) {
            return;
          } else if (room.test(id, name.size()) && copies.fetch(name)) {
            fruitless.set(0);
            bytes.addAndGet(Math.max(BLOCK_BYTES, name.size()));
            Thread.sleep(Duration.ofNanos(name.size() * NANOS_PER_BYTE));
          }
        }
      } catch (IOException e) {
        warn(id, e);
      } catch (InterruptedException stopped) {
        Thread.currentThread().interrupt();
      }
    }

    /** On the loop. A copy may be of a state that never was saved. */
    private Optional<Segment> saved(long number) {
      return vault.saved(id).equals(vault.replica(id).committed())
          ? Optional.ofNullable(committed(number))
          : Optional.empty();
    }

    private @Nullable Segment committed(long number) {
      try {
        Segment listed = Segment.in(vault.committedValue(id, Segment.key(number)));
        return listed != null && listed.name().number() == number ? listed : null;
      } catch (Malformed e) {
        return null; // A node can write anything, and must not stop a keeper that others need.
      }
    }
  }

  private volatile BiPredicate<Fingerprint, Integer> room = (_, _) -> false;

  Histories(Transport transport, Path data, Vault vault, SyncLoop loop, Peers peers) {
    this.transport = transport;
    this.data = data;
    this.vault = vault;
    this.loop = loop;
    this.peers = peers;
  }

  /** The loop must be running. */
  void start(Quotas quotas) {
    room = quotas::hasRoomForMore;
    threads.execute(() -> run(false));
    threads.execute(() -> run(true));
  }

  /** Whether the disk has every segment that a log lists. On the loop. */
  boolean isWhole(Fingerprint log) {
    of(log).followTail();
    return of(log).isWhole();
  }

  /** The disk that a log's segments take. From any thread. */
  long bytes(Fingerprint log) {
    return of(log).bytes.get();
  }

  /** Blocks. Only a node adds to its history, and only its keepers also read it. */
  byte[] answer(Fingerprint from, SegmentCall call, boolean mayWrite) throws IOException {
    Fingerprint log = call.log();
    boolean isNode = peers.roster().isNodeOf(log, from);
    if (call.verb() instanceof SegmentCall.Put put) {
      if (!mayWrite || !room.test(log, put.segment().size())) {
        throw new IOException(mayWrite ? "the node has stored too much" : "it lacks the log's key");
      }
      of(log).bytes.addAndGet(Math.max(BLOCK_BYTES, put.segment().size()));
    } else if (!isNode && !new Membership(loop.call(() -> keepersOf(log))).includes(from)) {
      throw new IOException("it is neither the node nor one of its keepers");
    }
    return call.answer(of(log).files);
  }

  @Nullable Problem problem() {
    Roster roster = peers.roster();
    List<OfLog> all = roster.byLog().keySet().stream().map(this::of).toList();
    CompletableFuture<Boolean> shown =
        loop.call(
            () -> {
              all.forEach(OfLog::followTail);
              return vault.commitsShown();
            });
    // An entry leaves the tail before the records show it. A long backlog must not silence status.
    var _ = shown.completeOnTimeout(false, 1, TimeUnit.SECONDS).join();
    List<OfLog> lacking = all.stream().filter(log -> !log.isWhole()).toList();
    if (lacking.isEmpty()) {
      return null;
    }
    return new Problem(
        lacking.stream().anyMatch(OfLog::isWaitedFor) ? Problem.Kind.WAITING : Problem.Kind.WARNING,
        "history_missing",
        "has yet to get all the history of %d of its nodes, such as %s"
            .formatted(
                lacking.size(),
                lacking.stream().map(log -> roster.name(log.id)).sorted().limit(3).toList()));
  }

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
    guestFetches.close();
  }

  private void run(boolean guests) {
    try {
      while (true) {
        for (Fingerprint log : peers.roster().byLog().keySet()) {
          try {
            if (peers.roster().isGuest(log) == guests && !guestFetches.isUnderWay(log)) {
              of(log).glance();
            }
          } catch (IOException e) {
            warn(log, e);
          }
        }
        Thread.sleep(GLANCE);
      }
    } catch (InterruptedException closing) {
      Thread.currentThread().interrupt();
    }
  }

  private static void warn(Fingerprint log, IOException e) {
    WARNINGS.warn("Cannot keep the history of log {}: {}", log.brief(), e.toString());
  }

  private OfLog of(Fingerprint log) {
    return logs.computeIfAbsent(log, OfLog::new);
  }

  /** On the loop. */
  private List<Endpoint> keepersOf(Fingerprint log) {
    return peers.log(log) instanceof Peers.ServedLog served ? served.acceptor.peers() : List.of();
  }
}
