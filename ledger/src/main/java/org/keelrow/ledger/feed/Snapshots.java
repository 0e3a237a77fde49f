package org.keelrow.ledger.feed;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.raft.Background;
import org.keelrow.ledger.share.Client;
import org.keelrow.ledger.share.FairQueue;
import org.keelrow.ledger.wire.BlockPart;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.ledger.StatusSnapshot;

/** Takes followers' snapshots one at a time, and bounds how many are held while being sent. */
public final class Snapshots implements AutoCloseable {
  private static final int MAX_HELD = 16;

  private static final Duration SENDING_LIMIT = Duration.ofSeconds(60);

  /** Each byte that is sent adds so much to that limit, since a hub's grows with its age. */
  private static final int NANOS_A_BYTE = 500;

  /**
   * The state at this moment, for a follower of some accounts or, with null, of all. The public
   * statuses may be left out, if that is the height.
   */
  @FunctionalInterface
  public interface Source {
    StatusSnapshot snapshot(@Nullable IntSet accounts, long publicAt);
  }

  /** One follower's snapshot. */
  final class Sending {
    private final Client client;
    private final @Nullable IntSet accounts;
    private volatile Blob pages;
    private final AtomicLong extraNanos = new AtomicLong();
    final CompletableFuture<Parts> taken = new CompletableFuture<>();

    /** To be completed once it is sent or unwanted. It fails if sending takes too long. */
    final CompletableFuture<Void> done = new CompletableFuture<>();

    private Sending(Client client, @Nullable IntSet accounts, Blob held) {
      this.pages = held;
      // One that is no longer wanted may stay in the queue, where nothing counts its bytes.
      var _ = done.whenComplete((_, _) -> pages = Blob.EMPTY);
      this.client = client;
      this.accounts = accounts;
    }

    /** Cuts the next part on the snapshots' thread, since that may read the disk. */
    CompletableFuture<BlockPart> nextPart() {
      return taken.thenCompose(parts -> Background.call(thread, () -> cut(parts)));
    }

    private BlockPart cut(Parts parts) {
      BlockPart part = parts.next();
      extraNanos.addAndGet((long) part.statuses().length * NANOS_A_BYTE);
      return part;
    }

    private void begin() {
      limitTo(SENDING_LIMIT.toNanos());
      done.whenComplete((_, _) -> release(client));
      if (!done.isDone()) {
        taken.complete(encoder.encode(source.snapshot(accounts, encoder.height()), pages));
      }
    }

    private void limitTo(long nanos) {
      done.copy()
          .orTimeout(nanos, TimeUnit.NANOSECONDS)
          .whenComplete(
              (_, late) -> {
                long extra = extraNanos.getAndSet(0);
                if (extra > 0 && !done.isDone()) {
                  limitTo(extra);
                } else if (late != null) {
                  done.completeExceptionally(late);
                }
              });
    }
  }

  private final Source source;
  private final SnapshotEncoder encoder = new SnapshotEncoder();

  // Guarded by this.
  private final FairQueue<Sending> waiting = new FairQueue<>(_ -> 1);
  private final List<Object> hostsHolding = new ArrayList<>();

  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("snapshots").factory());

  public Snapshots(Source source) {
    this.source = source;
  }

  /** Takes a snapshot when there is room. */
  synchronized Sending take(Client client, @Nullable IntSet accounts, Blob pages) {
    var sending = new Sending(client, accounts, pages);
    waiting.add(client, sending);
    startNext();
    return sending;
  }

  private synchronized void startNext() {
    Sending next;
    while ((next = waiting.poll(this::mayGo)) != null) {
      if (!next.done.isDone()) {
        start(next);
      }
    }
  }

  /** A host gets another place only while it holds fewer than are free. */
  private boolean mayGo(Sending wanted) {
    int held = Collections.frequency(hostsHolding, wanted.client.host());
    return wanted.done.isDone() || (!thread.isShutdown() && held < MAX_HELD - hostsHolding.size());
  }

  private void start(Sending wanted) {
    hostsHolding.add(wanted.client.host());
    thread.execute(wanted::begin);
  }

  private synchronized void release(Client client) {
    hostsHolding.remove(client.host());
    startNext();
  }

  @Override
  public synchronized void close() {
    thread.shutdownNow();
  }
}
