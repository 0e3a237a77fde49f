package org.keelrow.ledger.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;

/**
 * Compares this replica's digests with the others'. What a majority shares may be shown to clients
 * and kept as a snapshot. If a majority has something else, this replica halts.
 */
final class Agreement<R> {
  /** After this a new round starts, though late replies still count. */
  private static final long ROUND_MS = 200;

  private static final long PATIENCE_S = 5;

  private record Applied<R>(long index, Hash running, R result) {}

  private final Peers peers;
  private final Standing standing;
  private final Machine<R> machine;
  private final Digests digests;
  private final Checkpoints checkpoints;
  private final Path storage;
  private final LastAgreed beforeStart;
  private volatile LastAgreed last;

  // Guarded by this.
  private final NavigableMap<Long, CompletableFuture<Void>> awaited = new TreeMap<>();
  private final Set<Integer> differing = new TreeSet<>();
  private @Nullable Applied<R> latest;
  private long agreed = -1;
  private int roundsSinceAgreed;
  private boolean closed;

  Agreement(
      Peers peers,
      Standing standing,
      Machine<R> machine,
      Digests digests,
      Checkpoints checkpoints,
      Path storage)
      throws IOException {
    this.peers = peers;
    this.standing = standing;
    this.machine = machine;
    this.digests = digests;
    this.checkpoints = checkpoints;
    this.storage = storage;
    this.beforeStart = LastAgreed.read(storage);
    this.last = beforeStart;
  }

  void applied(long index, Hash running, R result) {
    if (index == beforeStart.index() && !running.equals(beforeStart.running())) {
      standing.halt(
          "its log, up to entry "
              + index
              + ", no longer gives the results that clients were shown."
              + " Start the release that it ran before");
      return;
    }
    digests.add(index, running);
    // Replicas that all replay with changed rules would agree with each other.
    if (index >= beforeStart.index()) {
      synchronized (this) {
        latest = new Applied<>(index, running, result);
        notifyAll();
      }
    }
  }

  /** Completes when a majority shares the outcomes up to that entry, or fails after a while. */
  synchronized CompletableFuture<Void> on(long index) {
    if (standing.halted() == null && index <= agreed) {
      return CompletableFuture.completedFuture(null);
    }
    return awaited
        .computeIfAbsent(index, _ -> new CompletableFuture<Void>().orTimeout(PATIENCE_S, SECONDS))
        .whenComplete((_, _) -> forget(index))
        .exceptionallyCompose(
            _ -> CompletableFuture.failedFuture(new IOException("no majority confirms its state")));
  }

  /** It covers all that has been released to clients. */
  LastAgreed last() {
    return last;
  }

  private synchronized void forget(long index) {
    awaited.remove(index);
  }

  /** The replicas that differ from this one, if it has found no majority for a second. */
  synchronized @Nullable String deadlock() {
    return differing.isEmpty() || roundsSinceAgreed < 5 ? null : differing.toString();
  }

  /** Waits until there is something to compare, and asks the others once. */
  void compareNext() throws InterruptedException {
    Applied<R> entry = awaitNews();
    var round = new Round(entry);
    byte[] request = Call.DIGEST.with(new Out().count(entry.index).toBytes());
    for (int peer : round.members) {
      if (peer == peers.self()) {
        round.hear(peer, round.own);
      } else {
        peers
            .call(peer, request)
            .thenAccept(reply -> round.hear(peer, In.decode(reply, Digests.Report::read)));
      }
    }
    var _ = round.decided.await(ROUND_MS, MILLISECONDS);
  }

  private synchronized Applied<R> awaitNews() throws InterruptedException {
    while (latest == null || latest.index <= agreed || standing.halted() != null) {
      wait(ROUND_MS);
      if (latest != null && standing.halted() == null && checkpoints.awaitsAgreement()) {
        break;
      }
    }
    roundsSinceAgreed += latest.index > agreed ? 1 : 0;
    return latest;
  }

  /** Nothing is written or released after this. */
  synchronized void close() {
    closed = true;
  }

  private void release(Applied<R> entry) {
    List<CompletableFuture<Void>> released;
    synchronized (this) {
      if (entry.index <= agreed || closed || standing.halted() != null) {
        return;
      }
      last = new LastAgreed(entry.index, entry.running);
      try {
        last.write(storage);
      } catch (IOException e) {
        standing.diskFailed(e);
        return;
      }
      agreed = entry.index;
      differing.clear();
      roundsSinceAgreed = 0;
      machine.agreed(entry.result);
      released = List.copyOf(awaited.headMap(agreed, true).values());
    }
    released.forEach(waiter -> waiter.complete(null));
  }

  /** The replies about one entry. */
  private final class Round {
    final Applied<R> entry;
    final Digests.Report own;
    final List<Integer> members = peers.members();
    final CountDownLatch decided = new CountDownLatch(1);
    private final List<Digests.Report> same = new ArrayList<>();
    private final Set<Integer> others = new TreeSet<>();

    Round(Applied<R> entry) {
      this.entry = entry;
      this.own = digests.report(entry.running);
    }

    synchronized void hear(int peer, Digests.Report theirs) {
      if (own.contradicts(theirs)) {
        differ(peer);
        return;
      }
      same.add(theirs);
      for (StateDigest state : own.states()) {
        // Releases that write the state differently can compare only the outcomes.
        if (isMajority(same.stream().filter(report -> report.covers(state.index())).count())) {
          checkpoints.agreed(state.index());
        }
      }
      if (isMajority(same.size())) {
        release(entry);
        decided.countDown();
      }
    }

    private void differ(int peer) {
      others.add(peer);
      if (isMajority(others.size())) {
        standing.halt(
            "its state at entry "
                + entry.index
                + " differs from that of replicas "
                + others
                + ". Give it their release and start it again; if it still differs, empty its data");
      } else if (!isMajority(same.size())) {
        synchronized (Agreement.this) {
          differing.add(peer);
        }
      }
    }

    private boolean isMajority(long replicas) {
      return replicas > members.size() / 2;
    }
  }
}
