package org.keelrow.ledger;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Gatherers;
import org.keelrow.ledger.WaitingRoom.Job;
import org.keelrow.ledger.client.Receipt;
import org.keelrow.ledger.share.AnswerThrottle;
import org.keelrow.ledger.share.Client;
import org.keelrow.ledger.share.SenderQuotas;
import org.keelrow.ledger.wire.Frames;
import org.keelrow.ledger.wire.Request;
import org.keelrow.ledger.wire.Traffic;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.ledger.Admitted;
import org.keelrow.protocol.ledger.Checked;
import org.keelrow.protocol.ledger.Seconders;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/** Checks clients' submissions in parallel and has those that pass replicated. */
final class Intake {
  /** A second or two of checking signatures, so clients are refused before they would time out. */
  private static final int BYTES_PER_THREAD = 2 * Frames.MAX_CLIENT_BYTES;

  private static final Refused NO_ROOM =
      Refusal.OVERLOADED.because("too many submissions are waiting");

  private static final Refused OVER_QUOTA =
      Refusal.OVERLOADED.because("this account has sent more than its fees have paid for");
  private static final Refused DEFERRED =
      Refusal.OVERLOADED.because("this window has had many answers, so the highest goes shortly");
  private static final int DEFERRED_ROUNDS_A_BLOCK = 4;

  /** So that other answers do not wait in the log behind all of them. */
  private static final int DEFERRED_AT_ONCE = 1024;

  private final Chain chain;
  private final SenderQuotas quotas;
  private final AnswerThrottle answers;
  private final long deferMs;
  private final Batcher batcher;
  private final WaitingRoom room;
  private final Seconders seconders = new Seconders();

  /** A party and its three keepers send the same answer; it is checked once. */
  private final Map<Blob, CompletableFuture<Receipt>> underWay = new ConcurrentHashMap<>();

  Intake(Params params, Chain chain, Batcher batcher, SenderQuotas quotas, int threads) {
    this.quotas = quotas;
    this.answers = new AnswerThrottle(params.window());
    this.deferMs = Math.ceilDiv(params.blockMs(), DEFERRED_ROUNDS_A_BLOCK);
    this.chain = chain;
    this.batcher = batcher;
    this.room =
        new WaitingRoom(
            Math.min((long) threads * BYTES_PER_THREAD, Runtime.getRuntime().maxMemory() / 64),
            batcher::room);
  }

  /** Fails as a whole if any part finds no room, so that the client tries another replica. */
  CompletableFuture<List<Receipt>> take(Client client, Request.Submit request) {
    // Without the sync, a replica that lags would refuse the answer to a claim it has yet to see.
    CompletableFuture<Void> synced = batcher.sync(Batcher.PROMPTLY);
    Hash caller = client.fingerprint();
    List<Job> jobs =
        request.submissions().stream()
            .map(
                blob -> new Job(request.traffic(), blob, caller, synced, new CompletableFuture<>()))
            .toList();
    room.add(client, request.traffic(), jobs)
        .forEach(shed -> shed.receipt().completeExceptionally(NO_ROOM));
    synced.whenComplete((_, _) -> room.wake());
    // Only the receipts are held from here on, and not what was shed.
    List<CompletableFuture<Receipt>> receipts = jobs.stream().map(Job::receipt).toList();
    return CompletableFuture.allOf(receipts.toArray(CompletableFuture[]::new))
        .thenApply(_ -> receipts.stream().map(CompletableFuture::join).toList())
        .thenCompose(
            all ->
                // A refusal may come from this replica's state alone.
                all.stream().allMatch(Receipt::isQueued)
                    ? CompletableFuture.completedFuture(all)
                    : batcher.onceAgreed(all));
  }

  /** Waits for a submission and checks it. Each of the checking threads repeats this. */
  void checkNext() throws InterruptedException {
    Job job = room.take();
    job.synced()
        .thenCompose(_ -> admitOnce(job.traffic(), job.encoded(), job.caller()))
        .whenComplete(
            (receipt, thrown) -> {
              room.finished(job);
              if (thrown == null) {
                job.receipt().complete(receipt);
              } else {
                job.receipt().completeExceptionally(thrown);
              }
            });
  }

  /** Waits a part of a block, and replicates the answers that were deferred meanwhile. */
  void replicateDeferred() throws InterruptedException {
    Thread.sleep(deferMs);
    for (List<Checked.Defence> part :
        answers.takeDeferred().stream().gather(Gatherers.windowFixed(DEFERRED_AT_ONCE)).toList()) {
      var done = new CountDownLatch(part.size());
      for (Checked.Defence defence : part) {
        // Its sender was told to send it again, so a failure needs no more.
        batcher
            .replicate(new Blob(new Admitted.Defence(defence).encode()))
            .whenComplete((_, _) -> done.countDown());
      }
      done.await();
    }
  }

  long bytesWaiting(Traffic traffic) {
    return room.bytesWaiting(traffic);
  }

  private CompletableFuture<Receipt> admitOnce(Traffic traffic, Blob encoded, Hash caller) {
    Submission submission;
    try {
      Malformed.unless(encoded.size() <= Params.MAX_TX_BYTES, "over 16 KiB");
      submission = In.decode(encoded.bytes(), Submission::read);
      Malformed.unless(Traffic.of(submission) == traffic, "sent as another kind of traffic");
    } catch (Malformed e) {
      return refused(Refusal.INVALID.because(String.valueOf(e.getMessage())));
    }
    if (submission instanceof Tx tx && tx.items().getFirst() instanceof Item.Notice) {
      return admit(submission, caller); // Each keeper's copy counts.
    }
    var start = new CompletableFuture<Submission>();
    CompletableFuture<Receipt> receipt = start.thenCompose(once -> admit(once, caller));
    CompletableFuture<Receipt> earlier = underWay.putIfAbsent(encoded, receipt);
    if (earlier != null) {
      return earlier;
    }
    receipt.whenComplete((_, _) -> underWay.remove(encoded));
    start.complete(submission);
    return receipt;
  }

  private CompletableFuture<Receipt> admit(Submission submission, Hash caller) {
    try {
      Admitted admitted = chain.check(submission);
      seconders.require(admitted.checked(), caller);
      var encoded = new Blob(admitted.encode());
      return switch (admitted.checked()) {
        case Checked.Items tx -> replicateWithinQuota(tx, encoded);
        case Checked.Defence defence ->
            answers.defers(defence, chain.height())
                ? refused(DEFERRED)
                : batcher.replicate(encoded);
      };
    } catch (Refused why) {
      return refused(why);
    }
  }

  private CompletableFuture<Receipt> replicateWithinQuota(Checked.Items tx, Blob encoded) {
    int sender = tx.sender();
    int bytes = encoded.size();
    if (!quotas.take(tx, bytes, chain.balance(sender))) {
      return refused(OVER_QUOTA);
    }
    return batcher
        .replicate(encoded)
        .whenComplete(
            (receipt, noQuorum) -> {
              if (noQuorum != null || !Chain.mayHaveChangedQueue(receipt)) {
                quotas.giveBack(sender, bytes);
              }
            });
  }

  private static CompletableFuture<Receipt> refused(Refused why) {
    return CompletableFuture.completedFuture(new Receipt(why));
  }
}
