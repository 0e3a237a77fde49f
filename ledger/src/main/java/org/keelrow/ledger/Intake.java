package org.keelrow.ledger;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.keelrow.ledger.client.Receipt;
import org.keelrow.ledger.wire.Frames;
import org.keelrow.ledger.wire.Request;
import org.keelrow.ledger.wire.Traffic;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/** Checks clients' submissions in parallel and has those that pass replicated. */
final class Intake implements AutoCloseable {
  /** Under a second of checking signatures, so clients are refused before they would time out. */
  private static final int BYTES_PER_THREAD = Frames.MAX_CLIENT_BYTES;

  /** Each kind of {@link Traffic} has threads and room of its own. */
  private record Line(ExecutorService threads, Semaphore room) {}

  private final Chain chain;
  private final Batcher batcher;
  private final List<Line> lines;

  /** A party and its three keepers send the same answer; it is checked once. */
  private final Map<Blob, CompletableFuture<Receipt>> underWay = new ConcurrentHashMap<>();

  Intake(Chain chain, Batcher batcher, int threads) {
    this.chain = chain;
    this.batcher = batcher;
    var factory = Thread.ofPlatform().daemon().name("intake-", 0).factory();
    this.lines =
        Stream.of(Traffic.values())
            .map(
                _ ->
                    new Line(
                        Executors.newFixedThreadPool(threads, factory),
                        new Semaphore(threads * BYTES_PER_THREAD)))
            .toList();
  }

  CompletableFuture<List<Receipt>> take(Request.Submit request) {
    Line line = lines.get(request.traffic().ordinal());
    int bytes = request.submissions().stream().mapToInt(blob -> blob.size() + 1).sum();
    Refusal.OVERLOADED.unless(line.room().tryAcquire(bytes), "too many submissions are waiting");
    // Without the sync, a replica that lags would refuse the answer to a claim it has yet to see.
    return batcher
        .sync(Batcher.PROMPTLY)
        .thenComposeAsync(_ -> admitAll(request), line.threads())
        .whenComplete((_, _) -> line.room().release(bytes));
  }

  private CompletableFuture<List<Receipt>> admitAll(Request.Submit request) {
    List<CompletableFuture<Receipt>> receipts =
        request.submissions().stream().map(blob -> admitOnce(request.traffic(), blob)).toList();
    return CompletableFuture.allOf(receipts.toArray(CompletableFuture[]::new))
        .thenApply(_ -> receipts.stream().map(CompletableFuture::join).toList());
  }

  private CompletableFuture<Receipt> admitOnce(Traffic traffic, Blob encoded) {
    Submission submission;
    try {
      Malformed.unless(encoded.size() <= Params.MAX_TX_BYTES, "over 16 KiB");
      submission = In.decode(encoded.bytes(), Submission::read);
      Malformed.unless(Traffic.of(submission) == traffic, "sent as another kind of traffic");
    } catch (Malformed e) {
      return refused(Refusal.INVALID.because(String.valueOf(e.getMessage())));
    }
    var start = new CompletableFuture<Submission>();
    CompletableFuture<Receipt> receipt = start.thenCompose(this::admit);
    CompletableFuture<Receipt> earlier = underWay.putIfAbsent(encoded, receipt);
    if (earlier != null) {
      return earlier;
    }
    receipt.whenComplete((_, _) -> underWay.remove(encoded));
    start.complete(submission);
    return receipt;
  }

  private CompletableFuture<Receipt> admit(Submission submission) {
    try {
      return batcher.replicate(new Blob(chain.check(submission).encode()));
    } catch (Refused why) {
      return refused(why);
    }
  }

  private static CompletableFuture<Receipt> refused(Refused why) {
    return CompletableFuture.completedFuture(new Receipt(why));
  }

  @Override
  public void close() {
    lines.forEach(line -> line.threads().shutdownNow());
  }
}
