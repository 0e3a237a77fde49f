package org.keelrow.ledger;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.keelrow.ledger.client.Receipt;
import org.keelrow.ledger.raft.ReplicatedLog;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/**
 * Puts all that this replica's clients want replicated into one log entry at a time.
 *
 * <p>Reads wait for the next entry too, even an empty one. Ratis's own linearizable read will not
 * do: a cut-off leader answers it from an earlier quorum if nothing was committed since.
 */
final class Batcher {
  /** The least time from one entry to the next, when someone is waiting. */
  static final Duration PROMPTLY = Duration.ofMillis(2);

  private static final Refused NO_QUORUM =
      Refusal.OVERLOADED.because("this replica cannot reach a quorum");

  private record Waiting(Blob verified, CompletableFuture<Receipt> receipt) {}

  private record Batch(List<Waiting> submissions, CompletableFuture<Void> applied) {}

  private final ReplicatedLog<Chain.Applied> log;
  private final BlockSigner signer;
  private final LongSupplier applyingNanos;
  private final BatchLimit limit = new BatchLimit();

  /** Bounded by the {@link WaitingRoom}. */
  private final Queue<Waiting> queue = new ArrayDeque<>();

  private CompletableFuture<Void> nextApplied = new CompletableFuture<>();
  private long lastNanos = System.nanoTime();
  private long paceNanos = Long.MAX_VALUE;

  Batcher(ReplicatedLog<Chain.Applied> log, BlockSigner signer, LongSupplier applyingNanos) {
    this.applyingNanos = applyingNanos;
    this.signer = signer;
    this.log = log;
  }

  /** The bytes of one kind of traffic that fill the entry under way and the next. */
  int room() {
    return 2 * limit.bytes();
  }

  /** Replicates a verified submission, and tells what the ledger's queue made of it. */
  synchronized CompletableFuture<Receipt> replicate(Blob verified) {
    var receipt = new CompletableFuture<Receipt>();
    queue.add(new Waiting(verified, receipt));
    sync(PROMPTLY);
    return receipt;
  }

  /**
   * Completes when this replica has applied all that was committed before this call.
   *
   * @param pace how long after the last entry the caller can wait for the next to start
   */
  synchronized CompletableFuture<Void> sync(Duration pace) {
    if (pace.toNanos() < paceNanos) {
      paceNanos = pace.toNanos();
      notifyAll();
    }
    return nextApplied;
  }

  /** Passes on what was read from the ledger, once a majority is known to have the same. */
  <T> CompletableFuture<T> onceAgreed(T read) {
    return log.agreedSoFar().thenApply(_ -> read);
  }

  /** Waits until an entry is wanted, and appends it. */
  void appendNext() throws InterruptedException {
    Batch batch = awaitBatch();
    List<Waiting> submissions = batch.submissions();
    byte[] entry = signer.batchOf(submissions.stream().map(Waiting::verified).toList()).encode();
    long started = System.nanoTime() - applyingNanos.getAsLong();
    Optional<List<Receipt>> receipts = log.append(entry).map(Chain.Applied::receipts);
    limit.replicated(entry.length, System.nanoTime() - applyingNanos.getAsLong() - started);
    if (receipts.isEmpty()) {
      limit.failed();
      submissions.forEach(waiting -> waiting.receipt().completeExceptionally(NO_QUORUM));
      batch.applied().completeExceptionally(NO_QUORUM);
      return;
    }
    for (int i = 0; i < submissions.size(); i++) {
      submissions.get(i).receipt().complete(receipts.get().get(i));
    }
    batch.applied().complete(null);
  }

  private synchronized Batch awaitBatch() throws InterruptedException {
    // A replica that has just started appends unasked, since that is how it regains its vote.
    while (log.caughtUp() && System.nanoTime() - lastNanos < paceNanos) {
      TimeUnit.NANOSECONDS.timedWait(this, paceNanos - (System.nanoTime() - lastNanos));
    }
    List<Waiting> submissions = new ArrayList<>();
    int bytes = 0;
    while (!queue.isEmpty() && bytes < limit.bytes()) {
      submissions.add(queue.remove());
      bytes += submissions.getLast().verified().size();
    }
    var batch = new Batch(submissions, nextApplied);
    nextApplied = new CompletableFuture<>();
    lastNanos = System.nanoTime();
    paceNanos = queue.isEmpty() ? Long.MAX_VALUE : 0;
    return batch;
  }
}
