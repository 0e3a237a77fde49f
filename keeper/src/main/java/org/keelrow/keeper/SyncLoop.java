package org.keelrow.keeper;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.keelrow.keeper.disk.Vault;

/**
 * The thread that owns the vault: it runs all tasks that wait, syncs once, then lets replies go.
 */
final class SyncLoop implements AutoCloseable {
  /** The least time from one sync to the next, so that a fast disk does not cost more CPU. */
  private static final long PACE_NANOS =
      Runtime.getRuntime().availableProcessors() == 1 ? 4_000_000 : 250_000;

  private static final long TICK_MILLIS = 100;

  private final Vault vault;
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final List<Runnable> afterSync = new ArrayList<>();
  private final Thread thread = Thread.ofPlatform().name("sync").unstarted(this::run);
  private Runnable tick = () -> {};
  private boolean running = true;

  SyncLoop(Vault vault) {
    this.vault = vault;
  }

  /** Starts the thread, which also runs {@code tick} ten times a second. */
  void start(Runnable tick) {
    this.tick = tick;
    thread.start();
  }

  /** From any thread. */
  void execute(Runnable task) {
    tasks.add(task);
  }

  /** From another thread: runs a task and waits for its result. */
  <T> T call(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, this::execute).join();
  }

  /** From a task: runs this once all changes so far are on disk. */
  void afterSync(Runnable reply) {
    afterSync.add(reply);
  }

  @Override
  public void close() {
    execute(() -> running = false);
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void run() {
    List<Runnable> batch = new ArrayList<>();
    long nextTick = System.nanoTime();
    while (running) {
      awaitTask(batch);
      long began = System.nanoTime();
      tasks.drainTo(batch);
      batch.forEach(Runnable::run);
      batch.clear();
      if (began - nextTick >= 0) {
        nextTick = began + MILLISECONDS.toNanos(TICK_MILLIS);
        tick.run();
      }
      vault.sync();
      afterSync.forEach(Runnable::run);
      afterSync.clear();
      LockSupport.parkNanos(began + PACE_NANOS - System.nanoTime());
    }
  }

  private void awaitTask(List<Runnable> batch) {
    try {
      Runnable first = tasks.poll(TICK_MILLIS, MILLISECONDS);
      if (first != null) {
        batch.add(first);
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException("nothing interrupts this thread", e);
    }
  }
}
