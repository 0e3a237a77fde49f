package org.keelrow.keeper.disk;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/**
 * Gathers committed writes in one stage, while a thread of its own moves the other into the
 * database. The two keep in step, so a slow disk slows saves evenly and does not stop them.
 */
final class WriteBehind implements AutoCloseable {
  private static final long REST_NANOS = 1_000_000;

  /** The most rests after each megabyte, so that saves find the disk free. */
  private static final int MOST_RESTS = 12;

  private final Database database;
  private final Limits limits;
  private final Semaphore idle = new Semaphore(1);
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("write-behind").factory());

  // These change under the lock.
  private volatile Stage filling = new Stage();
  private volatile Stage storing = new Stage();

  /** How much of {@link #storing} is still to be written. */
  private volatile long unwritten;

  private volatile long durableBelow;

  WriteBehind(Database database, Limits limits) {
    this.database = database;
    this.limits = limits;
  }

  /** Once a stage is a third full, it waits for the one before to be written in proportion. */
  void add(int space, byte[] run) {
    while (isAhead()) {
      LockSupport.parkNanos(REST_NANOS);
    }
    synchronized (this) {
      filling.add(space, run);
    }
  }

  /** Whether the stage is full once these bytes, which are on their way, have been added. */
  boolean isFullWith(long bytes) {
    return filling.bytes() + bytes >= limits.stageBytes();
  }

  /** What a space will add to the database with the next checkpoint. Any thread may call it. */
  synchronized long bytes(int space) {
    return filling.bytes(space);
  }

  /** The last committed value of a key. Any thread may call it. */
  byte @Nullable [] get(int space, byte[] key) {
    Write staged = find(space, key);
    return staged != null ? staged.value() : database.get(space, key);
  }

  /** The same, but only as much as {@link Records#answerPart}. */
  byte @Nullable [] answerPart(int space, byte[] key) {
    Write staged = find(space, key);
    if (staged == null) {
      return database.answerPart(space, key);
    }
    return staged.value() instanceof byte[] value ? Records.answerPart(value) : null;
  }

  /** By space, the keys of the notices that the database may lack. Any thread may call it. */
  synchronized Map<Integer, List<byte[]>> noticeKeys() {
    Map<Integer, List<byte[]>> keys = new HashMap<>();
    storing.addNoticeKeys(keys);
    filling.addNoticeKeys(keys);
    return keys;
  }

  /**
   * Starts to store all that was added, which is every change below an address of the append log.
   *
   * @param dropped spaces whose records a full copy has replaced
   */
  void store(List<Checkpoint> checkpoints, List<Integer> dropped, long address) {
    idle.acquireUninterruptibly();
    swap();
    thread.execute(
        () -> {
          database.add(storing, this::afterStep, () -> database.commit(checkpoints, dropped));
          durableBelow = address;
          clearStored();
          idle.release();
        });
  }

  /** The address below which the append log is no longer needed. */
  long durableBelow() {
    return durableBelow;
  }

  void awaitIdle() {
    idle.acquireUninterruptibly();
    idle.release();
  }

  @Override
  public void close() {
    awaitIdle();
    thread.close();
  }

  private boolean isAhead() {
    long left = Math.min(unwritten, limits.stageBytes());
    return left > 0 && filling.bytes() + left * 2 / 3 > limits.stageBytes();
  }

  private synchronized @Nullable Write find(int space, byte[] key) {
    Write found = filling.find(space, key);
    return found != null ? found : storing.find(space, key);
  }

  private synchronized void swap() {
    Stage empty = storing;
    storing = filling;
    filling = empty;
    unwritten = storing.bytes();
  }

  private synchronized void clearStored() {
    storing.clear();
    unwritten = 0;
  }

  /** Writes twice as fast as the next stage fills, so that it never has to hurry. */
  private void afterStep(long written) {
    unwritten = storing.bytes() - written;
    for (int i = 0;
        i < MOST_RESTS && !idle.hasQueuedThreads() && written > 2 * filling.bytes();
        i++) {
      LockSupport.parkNanos(REST_NANOS);
    }
  }
}
