package org.keelrow.sim;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Simulated time. Tasks run one at a time, by their tick and then in the order given. */
final class Clock {
  /** Ticks from one block to the next. */
  static final long BLOCK = 1000;

  /** More tasks than this in one block's time means that something spins. */
  private static final int MOST_TASKS_A_BLOCK = 400_000;

  private record Task(long at, long order, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(
          (a, b) -> a.at != b.at ? Long.compare(a.at, b.at) : Long.compare(a.order, b.order));
  private long now;
  private long given;

  long now() {
    return now;
  }

  void at(long tick, Runnable action) {
    tasks.add(new Task(Math.max(now, tick), given++, action));
  }

  void after(long ticks, Runnable action) {
    at(now + ticks, action);
  }

  /** Runs the action after each period, for as long as it returns true. */
  void every(long period, BooleanSupplier action) {
    after(
        period,
        () -> {
          if (action.getAsBoolean()) {
            every(period, action);
          }
        });
  }

  void runOneBlock() {
    long until = now + BLOCK;
    for (int run = 0; !tasks.isEmpty() && tasks.peek().at <= until; run++) {
      Check.PROGRESS.that(run < MOST_TASKS_A_BLOCK, "a storm of messages or flushes");
      Task next = tasks.remove();
      now = next.at;
      next.action.run();
    }
    now = until;
  }
}
