package org.keelrow.ledger.feed;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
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

  private final Source source;
  private final Semaphore room = new Semaphore(MAX_HELD);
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
  void take(@Nullable IntSet accounts, CompletableFuture<Void> done, Consumer<Block> taken) {
    thread.execute(
        () -> {
          room.acquireUninterruptibly();
          done.orTimeout(SENDING_LIMIT_S, TimeUnit.SECONDS).whenComplete((_, _) -> room.release());
          if (!done.isDone()) {
            taken.accept(source.snapshot(accounts));
          }
        });
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
