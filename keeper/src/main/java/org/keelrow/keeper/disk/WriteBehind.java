package org.keelrow.keeper.disk;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.store.Write;

/** Gathers committed writes, and moves them into the database on a thread of its own. */
final class WriteBehind implements AutoCloseable {
  /** With this many stages on their way the keeper stops taking writes, which bounds its memory. */
  private static final int MAX_WAITING = 2;

  /** The longest rest after each megabyte, so that saves find the disk free. */
  private static final int REST_MILLIS = 12;

  private final Database database;
  private final Limits limits;
  private final Semaphore room = new Semaphore(MAX_WAITING);
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("write-behind").factory());

  // Guarded by this. The newest stage comes first.
  private final Deque<Stage> waiting = new ArrayDeque<>();
  private final Deque<Stage> spare = new ArrayDeque<>();

  private volatile Stage filling = new Stage();
  private volatile long durableBelow;

  WriteBehind(Database database, Limits limits) {
    this.database = database;
    this.limits = limits;
  }

  synchronized void add(int space, byte[] run) {
    filling.add(space, run);
  }

  /** Whether the stage is full once these bytes, which are on their way, have been added. */
  boolean isFullWith(long bytes) {
    return filling.bytes() + bytes >= limits.stageBytes();
  }

  /** The last committed value of a key. Any thread may call it. */
  byte @Nullable [] get(int space, byte[] key) {
    Write staged = find(space, key);
    return staged != null ? staged.value() : database.get(space, key);
  }

  /**
   * Starts to store all that was added, which is every change below an address of the append log.
   *
   * @param dropped spaces whose records a full copy has replaced
   */
  void store(List<Checkpoint> checkpoints, List<Integer> dropped, long address) {
    room.acquireUninterruptibly();
    Stage stage = takeFilling();
    thread.execute(
        () -> {
          database.add(stage, this::restWhileAhead, () -> database.commit(checkpoints, dropped));
          durableBelow = address;
          recycle();
          room.release();
        });
  }

  /** The address below which the append log is no longer needed. */
  long durableBelow() {
    return durableBelow;
  }

  void awaitIdle() {
    room.acquireUninterruptibly(MAX_WAITING);
    room.release(MAX_WAITING);
  }

  @Override
  public void close() {
    awaitIdle();
    thread.close();
  }

  private synchronized @Nullable Write find(int space, byte[] key) {
    Write found = filling.find(space, key);
    for (Iterator<Stage> older = waiting.iterator(); found == null && older.hasNext(); ) {
      found = older.next().find(space, key);
    }
    return found;
  }

  private synchronized Stage takeFilling() {
    waiting.addFirst(filling);
    filling = spare.isEmpty() ? new Stage() : spare.pop();
    return waiting.getFirst();
  }

  private synchronized void recycle() {
    spare.push(waiting.removeLast());
    spare.element().clear();
  }

  /** Writes half as fast again as the next stage fills, so that it never has to hurry. */
  private void restWhileAhead(long written) {
    for (int i = 0; i < REST_MILLIS && !isPressed() && written > filling.bytes() * 3 / 2; i++) {
      LockSupport.parkNanos(1_000_000);
    }
  }

  private boolean isPressed() {
    return room.availablePermits() == 0 || room.hasQueuedThreads();
  }
}
