package org.keelrow.keeper.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.seal.Sealer;

/**
 * The one place where a node's writes wait for company. When its {@link CommitPace} allows, it has
 * the node add what it can, and then commits all that waits. Commits run one at a time, and with no
 * lock held.
 */
final class GroupCommit {
  /** An entry holds one batch of any size, or several up to this. */
  private static final int ENTRY_BYTES = 1 << 20;

  /** The batches of one entry. */
  record Group(List<Sealer.Batch> batches, long lastTicket) {
    Group and(List<Sealer.Batch> more) {
      List<Sealer.Batch> all = new ArrayList<>(batches);
      all.addAll(more);
      return new Group(all, lastTicket);
    }
  }

  private final ScheduledExecutorService scheduler;
  private final Consumer<Runnable> gather;
  private final Consumer<Group> write;

  /** Whether a gathering that has not begun yet is sure to come. */
  private volatile boolean wanted;

  /** Whether the node has yet to finish the turns that the last gathering began. */
  private volatile boolean atWork;

  private volatile long waitingBytes;

  // Guarded by this.
  private final CommitPace pace =
      new CommitPace(Runtime.getRuntime().availableProcessors(), System.nanoTime());
  private final Queue<Sealer.Batch> waiting = new ArrayDeque<>();
  private long lastTicket;
  private boolean underWay;
  private boolean forced;

  /**
   * @param gather has the node add its batches, and then run the argument
   * @param write makes an entry of a group
   */
  GroupCommit(
      ScheduledExecutorService scheduler, Consumer<Runnable> gather, Consumer<Group> write) {
    this.scheduler = scheduler;
    this.gather = gather;
    this.write = write;
  }

  synchronized long add(Sealer.Batch batch) {
    waiting.add(batch);
    waitingBytes += batch.run().length;
    beginIfIdle();
    return ++lastTicket;
  }

  /** Makes sure of a gathering that begins after this call. */
  void expect() {
    if (!wanted) {
      synchronized (this) {
        wanted = true;
        beginIfIdle();
      }
    }
  }

  /** Makes sure of an entry, even if no batch comes. */
  synchronized void force() {
    forced = true;
    expect();
  }

  long waitingBytes() {
    return waitingBytes;
  }

  synchronized void onSaved(long tookNanos) {
    pace.onSaved(tookNanos);
  }

  synchronized long gapWhenBehindNanos() {
    return pace.gapWhenBehindNanos();
  }

  /** Returns how long it may take. */
  private synchronized long beginGathering() {
    if (atWork) {
      pace.onBehind();
    }
    atWork = true;
    return pace.gatherNanos();
  }

  private void beginIfIdle() {
    if (!underWay) {
      underWay = true;
      var _ = later(this::gather, pace.waitNanos(System.nanoTime()));
    }
  }

  private void gather() {
    wanted = false;
    long began = System.nanoTime();
    AtomicBoolean done = new AtomicBoolean();
    Runnable commit =
        () -> {
          if (!done.getAndSet(true)) {
            commit(began);
          }
        };
    Future<?> limit = later(commit, beginGathering());
    gather.accept(
        () -> {
          atWork = false;
          if (limit != null) {
            limit.cancel(false);
          }
          commit.run();
        });
  }

  private void commit(long began) {
    takeGroups(began).forEach(write);
    synchronized (this) {
      underWay = false;
      if (wanted || !waiting.isEmpty()) {
        beginIfIdle();
      }
    }
  }

  private synchronized List<Group> takeGroups(long began) {
    List<Group> groups = new ArrayList<>();
    if (!waiting.isEmpty()) {
      pace.onCommit(began);
    }
    while (!waiting.isEmpty()) {
      List<Sealer.Batch> batches = new ArrayList<>();
      int bytes = 0;
      do {
        bytes += waiting.element().run().length;
        batches.add(waiting.remove());
      } while (!waiting.isEmpty() && bytes + waiting.element().run().length <= ENTRY_BYTES);
      groups.add(new Group(batches, lastTicket - waiting.size()));
    }
    if (forced && groups.isEmpty()) {
      groups.add(new Group(List.of(), lastTicket));
    }
    forced = false;
    waitingBytes = 0;
    return groups;
  }

  /** Null once the node has stopped. */
  private @Nullable Future<?> later(Runnable task, long nanos) {
    try {
      return scheduler.schedule(() -> stopOnFailure(task), nanos, NANOSECONDS);
    } catch (RejectedExecutionException stopped) {
      return null;
    }
  }

  /** A future would swallow the failure, and nothing would be saved again. */
  private static void stopOnFailure(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
    }
  }
}
