package org.keelrow.ledger.feed;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.share.Client;
import org.keelrow.ledger.share.FairQueue;
import org.keelrow.protocol.chain.Block;

/** Takes followers' snapshots one at a time, and bounds how many are held while being sent. */
public final class Snapshots implements AutoCloseable {
  private static final int MAX_HELD = 16;

  private static final long SENDING_LIMIT_S = 60;

  /** The state at this moment, for a follower of some accounts or, with null, of all. */
  @FunctionalInterface
  public interface Source {
    Block snapshot(@Nullable IntSet accounts);
  }

  private record Wanted(Client client, Runnable take, CompletableFuture<Void> done) {}

  private final Source source;
  private final SnapshotEncoder encoder = new SnapshotEncoder();

  // Guarded by this.
  private final FairQueue<Wanted> waiting = new FairQueue<>(_ -> 1);
  private final List<Object> hostsHolding = new ArrayList<>();

  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("snapshots").factory());

  public Snapshots(Source source) {
    this.source = source;
  }

  /**
   * Takes a snapshot when there is room.
   *
   * @param done to be completed once it is sent or unwanted; fails if sending takes too long
   */
  synchronized void take(
      Client client,
      @Nullable IntSet accounts,
      CompletableFuture<Void> done,
      Consumer<Parts> taken) {
    Runnable take = () -> taken.accept(encoder.encode(source.snapshot(accounts), accounts));
    waiting.add(client, new Wanted(client, take, done));
    startNext();
  }

  private synchronized void startNext() {
    Wanted next;
    while ((next = waiting.poll(this::mayGo)) != null) {
      if (!next.done.isDone()) {
        start(next);
      }
    }
  }

  /** A host gets another place only while it holds fewer than are free. */
  private boolean mayGo(Wanted wanted) {
    int held = Collections.frequency(hostsHolding, wanted.client.host());
    return wanted.done.isDone() || (!thread.isShutdown() && held < MAX_HELD - hostsHolding.size());
  }

  private void start(Wanted wanted) {
    hostsHolding.add(wanted.client.host());
    thread.execute(
        () -> {
          wanted
              .done
              .orTimeout(SENDING_LIMIT_S, TimeUnit.SECONDS)
              .whenComplete((_, _) -> release(wanted.client));
          if (!wanted.done.isDone()) {
            wanted.take.run();
          }
        });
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
