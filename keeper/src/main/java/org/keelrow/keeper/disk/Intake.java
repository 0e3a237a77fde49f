package org.keelrow.keeper.disk;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/**
 * Runs the work that each committed write costs, in order, on a thread that no save waits for.
 * Tasks are handed over many at a time, since waking the thread costs more than most of them.
 */
final class Intake implements AutoCloseable {
  private static final long GATHER_NANOS = 20_000_000;
  private static final int GATHER_BYTES = 1 << 20;

  /** Beyond this the keeper stops taking writes, which bounds its memory. */
  private final int mostWaiting;

  private final Semaphore room;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("intake").factory());
  private List<Runnable> gathered = new ArrayList<>();
  private int gatheredBytes;
  private long nextHandOver = System.nanoTime();

  Intake(Limits limits) {
    mostWaiting = (int) Math.max(GATHER_BYTES, limits.intakeBytes());
    room = new Semaphore(mostWaiting);
  }

  /** The bytes of the tasks that have not ended. */
  long bytes() {
    return (long) gatheredBytes + mostWaiting - room.availablePermits();
  }

  void add(Runnable task, int bytes) {
    gathered.add(task);
    gatheredBytes += 1 + bytes;
    if (gatheredBytes >= GATHER_BYTES) {
      handOver();
    }
  }

  void handOverIfDue() {
    if (!gathered.isEmpty() && System.nanoTime() - nextHandOver >= 0) {
      handOver();
    }
  }

  void handOver() {
    List<Runnable> tasks = gathered;
    int bytes = Math.min(gatheredBytes, mostWaiting); // One large entry must fit too.
    gathered = new ArrayList<>();
    gatheredBytes = 0;
    nextHandOver = System.nanoTime() + GATHER_NANOS;
    room.acquireUninterruptibly(bytes);
    thread.execute(
        () -> {
          tasks.forEach(Runnable::run);
          room.release(bytes);
        });
  }

  void awaitIdle() {
    handOver();
    room.acquireUninterruptibly(mostWaiting);
    room.release(mostWaiting);
  }

  @Override
  public void close() {
    awaitIdle();
    thread.close();
  }
}
