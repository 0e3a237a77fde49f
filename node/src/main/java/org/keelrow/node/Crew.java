package org.keelrow.node;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The threads that run a node's shards. A thread that has slept runs cold, at several times the
 * cost, so work goes to as few of them as can keep up: one more is woken only when some work has
 * waited too long. Work that nobody waits for gets half the threads at most, so that a large block
 * is spread over time and does not take every core at once.
 */
final class Crew {
  private static final long PATIENCE_NANOS = Duration.ofMillis(1).toNanos();

  /** How long a thread that has other duties may spend on turns. */
  private static final long HELP_NANOS = Duration.ofMillis(1).toNanos();

  /** With more work than that its other duties suffer, so the next few times the crew does all. */
  private static final int SKIPPED_WHEN_BUSY = 15;

  private enum State {
    RESTING,
    READY,
    RUNNING,
    RUNNING_AND_READY
  }

  /** When a seat wants its next turn. */
  enum Next {
    WHEN_READY,
    AT_LEISURE,
    AT_ONCE
  }

  /** A bounded amount of a seat's work. */
  interface Turn {
    /**
     * @param atLeisure whether this thread has nothing more urgent to do
     */
    Next take(boolean atLeisure);
  }

  /** Work that is done in turns, by one thread at a time. */
  final class Seat {
    private final Turn turn;
    private final BooleanSupplier isLight;
    private boolean wantsLeisure;
    private volatile State state = State.RESTING;

    private Seat(Turn turn, BooleanSupplier isLight) {
      this.isLight = isLight;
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
      turns.add(new Job(() -> take(false), () -> false, isLight, System.nanoTime()));
    }

    private void take(boolean atLeisure) {
      if (!atLeisure) {
        state = State.RUNNING;
      }
      Next next = turn.take(atLeisure);
      boolean last;
      synchronized (Crew.this) {
        if (next == Next.AT_ONCE || state == State.RUNNING_AND_READY) {
          enqueue();
        } else {
          state = State.RESTING;
          if (next == Next.AT_LEISURE && !wantsLeisure) {
            wantsLeisure = true;
            leisurely.add(this);
          }
        }
        turnsAtLeisure -= atLeisure ? 1 : 0;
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

  private record Job(
      Runnable work, BooleanSupplier isNeedless, BooleanSupplier isLight, long sinceNanos) {}

  private final class Hand {
    final Thread thread;
    volatile boolean asleep;

    Hand(String name) {
      thread = Thread.ofPlatform().name(name).daemon().unstarted(() -> work(this));
    }
  }

  private final Listener afterTurn;
  private final List<Hand> hands = new ArrayList<>();
  private final Lock helping = new ReentrantLock();
  private int helpsToSkip;
  private volatile boolean stopped;

  // Guarded by this.
  private final Queue<Job> turns = new ArrayDeque<>();
  private final Deque<Job> chores = new ArrayDeque<>();
  private final Queue<Seat> leisurely = new ArrayDeque<>();

  /** The last to fall asleep is the warmest, and is woken first. */
  private final Deque<Hand> sleepers = new ArrayDeque<>();

  private int turnsUnderWay;
  private int turnsAtLeisure;
  private boolean waking;

  Crew(int threads, Listener afterTurn) {
    this.afterTurn = afterTurn;
    for (int i = 0; i < threads; i++) {
      hands.add(new Hand("crew-" + i));
    }
  }

  int threads() {
    return hands.size();
  }

  void start() {
    hands.forEach(hand -> hand.thread.start());
  }

  Seat seat(Turn turn) {
    return seat(turn, () -> false);
  }

  /**
   * @param isLight whether its next turn should be short enough for {@link #help}
   */
  Seat seat(Turn turn, BooleanSupplier isLight) {
    return new Seat(turn, isLight);
  }

  /**
   * Takes light turns on the caller's thread for a moment, which is cheaper than waking another,
   * and then calls for the rest. A crew of several threads gets them all, since it finishes sooner
   * and the caller then misses no mail.
   *
   * @return whether a turn is still under way or waiting
   */
  boolean help() {
    long end = System.nanoTime() + HELP_NANOS;
    helping.lock();
    try {
      if (helpsToSkip > 0) {
        helpsToSkip--;
      } else if (hands.size() == 1) {
        for (Runnable turn; System.nanoTime() - end < 0 && (turn = nextLightTurn()) != null; ) {
          turn.run();
        }
        helpsToSkip = System.nanoTime() - end < 0 ? 0 : SKIPPED_WHEN_BUSY;
      }
    } finally {
      helping.unlock();
    }
    call();
    synchronized (this) {
      return isAtWork() || !turns.isEmpty();
    }
  }

  /**
   * Input has come. Several threads begin it at once, so that one or two stay warm and no crowd
   * wakes before a commit. For a single one it waits for {@link #help}.
   */
  void onInput() {
    if (hands.size() > 1) {
      call();
    }
  }

  /** Whether a thread would be left for chores if every turn that is asked for had one. */
  synchronized boolean hasSpareThread() {
    return turnsUnderWay + turns.size() < hands.size();
  }

  synchronized boolean isAtWork() {
    return turnsUnderWay > 0;
  }

  private synchronized @Nullable Runnable nextLightTurn() {
    if (stopped || turns.isEmpty() || !turns.element().isLight.getAsBoolean()) {
      return null;
    }
    turnsUnderWay++;
    return turns.remove().work;
  }

  /** Adds work for any thread that has no turn to take. It may wait for a {@link #call}. */
  synchronized void addChore(Runnable chore, BooleanSupplier isNeedless) {
    dropNeedlessChores();
    chores.add(new Job(chore, isNeedless, () -> false, System.nanoTime()));
  }

  /** Has a thread that sleeps do this work, or returns false if none does. */
  boolean handOver(Runnable chore) {
    synchronized (this) {
      if (sleepers.isEmpty()) {
        return false;
      }
      chores.addFirst(new Job(chore, () -> false, () -> false, System.nanoTime() - PATIENCE_NANOS));
    }
    call();
    return true;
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
    helping.lockInterruptibly();
    helping.unlock();
  }

  private void work(Hand hand) {
    while (!stopped) {
      Runnable work;
      Hand woken = null;
      synchronized (this) {
        work = nextWork();
        if (work == null) {
          hand.asleep = true;
          sleepers.push(hand);
        } else {
          woken = toWake();
        }
      }
      if (work == null) {
        sleep(hand);
      } else {
        wake(woken);
        work.run();
      }
    }
  }

  private @Nullable Runnable nextWork() {
    dropNeedlessChores();
    if (!turns.isEmpty()) {
      turnsUnderWay++;
      return turns.remove().work;
    }
    // Before chores, which a flood of mail could supply for ever.
    while (hasRoomForLeisure()) {
      Seat seat = leisurely.remove();
      seat.wantsLeisure = false;
      // Otherwise it has a turn coming, and will ask again after that.
      if (seat.state == State.RESTING) {
        seat.state = State.RUNNING;
        turnsUnderWay++;
        turnsAtLeisure++;
        return () -> seat.take(true);
      }
    }
    return chores.isEmpty() ? null : chores.remove().work;
  }

  private boolean hasRoomForLeisure() {
    return !leisurely.isEmpty() && turnsAtLeisure < Math.ceilDiv(hands.size(), 2);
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
    waking =
        hasWaited(turns.peek(), patience)
            || hasWaited(chores.peek(), patience)
            || hasRoomForLeisure();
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
