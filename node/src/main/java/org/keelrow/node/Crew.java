package org.keelrow.node;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The threads that run a node's shards. A thread that has slept runs cold, at several times the
 * cost, so work goes to as few of them as can keep up: one more is woken only when some work has
 * waited too long.
 */
final class Crew {
  private static final long PATIENCE_NANOS = Duration.ofMillis(1).toNanos() / 2;

  private enum State {
    RESTING,
    READY,
    RUNNING,
    RUNNING_AND_READY
  }

  /** Work that is done in turns, by one thread at a time. */
  final class Seat {
    private final BooleanSupplier turn;
    private volatile State state = State.RESTING;

    private Seat(BooleanSupplier turn) {
      this.turn = turn;
    }

    /** Asks for a turn that starts after this call. It may wait for a {@link #call}. */
    void ready() {
      State seen = state;
      if (seen == State.READY || seen == State.RUNNING_AND_READY) {
        return;
      }
      synchronized (Crew.this) {
        if (state == State.RESTING) {
          enqueue();
        } else if (state == State.RUNNING) {
          state = State.RUNNING_AND_READY;
        }
      }
    }

    private void enqueue() {
      state = State.READY;
      turns.add(new Job(this::take, () -> false, System.nanoTime()));
    }

    private void take() {
      state = State.RUNNING;
      boolean more = turn.getAsBoolean();
      boolean last;
      synchronized (Crew.this) {
        if (more || state == State.RUNNING_AND_READY) {
          enqueue();
        } else {
          state = State.RESTING;
        }
        last = --turnsUnderWay == 0 && turns.isEmpty();
      }
      afterTurn.ended(last);
    }
  }

  /** Hears of the end of every turn. */
  interface Listener {
    /**
     * @param last whether no other turn is under way or waiting
     */
    void ended(boolean last);
  }

  private record Job(Runnable work, BooleanSupplier isNeedless, long sinceNanos) {}

  private final class Hand {
    final Thread thread;
    volatile boolean asleep;

    Hand(String name) {
      thread = Thread.ofPlatform().name(name).daemon().unstarted(() -> work(this));
    }
  }

  private final Listener afterTurn;
  private final List<Hand> hands = new ArrayList<>();
  private volatile boolean stopped;

  // Guarded by this.
  private final Queue<Job> turns = new ArrayDeque<>();
  private final Queue<Job> chores = new ArrayDeque<>();

  /** The last to fall asleep is the warmest, and is woken first. */
  private final Deque<Hand> sleepers = new ArrayDeque<>();

  private int turnsUnderWay;
  private boolean waking;

  Crew(int threads, Listener afterTurn) {
    this.afterTurn = afterTurn;
    for (int i = 0; i < threads; i++) {
      hands.add(new Hand("crew-" + i));
    }
  }

  void start() {
    hands.forEach(hand -> hand.thread.start());
  }

  /**
   * @param turn does a bounded amount of work, and says whether there is more
   */
  Seat seat(BooleanSupplier turn) {
    return new Seat(turn);
  }

  /** Adds work for any thread that has no turn to take. It may wait for a {@link #call}. */
  synchronized void addChore(Runnable chore, BooleanSupplier isNeedless) {
    dropNeedlessChores();
    chores.add(new Job(chore, isNeedless, System.nanoTime()));
  }

  /** Wakes a thread if work waits and none is awake, or if those awake are not keeping up. */
  void call() {
    Hand woken;
    synchronized (this) {
      woken = toWake();
    }
    wake(woken);
  }

  /** Ends the threads after the work that each has begun. */
  void stop() {
    stopped = true;
    hands.forEach(hand -> LockSupport.unpark(hand.thread));
  }

  void join() throws InterruptedException {
    for (Hand hand : hands) {
      hand.thread.join();
    }
  }

  private void work(Hand hand) {
    while (!stopped) {
      Job job;
      Hand woken = null;
      synchronized (this) {
        dropNeedlessChores();
        job = turns.poll();
        if (job != null) {
          turnsUnderWay++;
        } else {
          job = chores.poll();
        }
        if (job == null) {
          hand.asleep = true;
          sleepers.push(hand);
        } else {
          woken = toWake();
        }
      }
      if (job == null) {
        sleep(hand);
      } else {
        wake(woken);
        job.work.run();
      }
    }
  }

  private void sleep(Hand hand) {
    while (hand.asleep && !stopped) {
      LockSupport.park();
    }
    synchronized (this) {
      waking = false;
    }
  }

  private @Nullable Hand toWake() {
    if (waking || sleepers.isEmpty()) {
      return null;
    }
    dropNeedlessChores();
    long patience = sleepers.size() == hands.size() ? 0 : PATIENCE_NANOS;
    waking = hasWaited(turns.peek(), patience) || hasWaited(chores.peek(), patience);
    return waking ? sleepers.pop() : null;
  }

  private void dropNeedlessChores() {
    while (!chores.isEmpty() && chores.element().isNeedless.getAsBoolean()) {
      chores.remove();
    }
  }

  private static boolean hasWaited(@Nullable Job job, long nanos) {
    return job != null && System.nanoTime() - job.sinceNanos >= nanos;
  }

  private static void wake(@Nullable Hand hand) {
    if (hand != null) {
      hand.asleep = false;
      LockSupport.unpark(hand.thread);
    }
  }
}
