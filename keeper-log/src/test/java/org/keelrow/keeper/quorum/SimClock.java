package org.keelrow.keeper.quorum;

import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** A simulation's time, in milliseconds, and its chance. */
final class SimClock {
  private static final int MOST_BLOCKED = 3;

  private record Event(long at, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return at != other.at ? Long.compare(at, other.at) : Long.compare(order, other.order);
    }
  }

  final SplittableRandom random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long now;
  private long order;
  private int blocked;

  SimClock(long seed) {
    random = new SplittableRandom(seed);
  }

  long now() {
    return now;
  }

  void after(long millis, Runnable action) {
    events.add(new Event(now + millis, order++, action));
  }

  /** Ten times a second, for as long as it returns true. */
  void everyTick(BooleanSupplier action) {
    after(
        between(90, 110),
        () -> {
          if (action.getAsBoolean()) {
            everyTick(action);
          }
        });
  }

  void runFor(long millis) {
    long end = now + millis;
    while (!events.isEmpty() && events.element().at <= end) {
      Event next = events.remove();
      now = next.at;
      next.action.run();
    }
    now = Math.max(now, end);
  }

  /** For code that waits on a thread of its own: everything else goes on meanwhile. */
  void block() {
    if (blocked < MOST_BLOCKED) {
      blocked++;
      runFor(between(0, percent(5) ? 600 : 10));
      blocked--;
    }
  }

  int between(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  boolean percent(int chance) {
    return random.nextInt(100) < chance;
  }

  <T> T oneOf(List<T> some) {
    return some.get(random.nextInt(some.size()));
  }

  /** Most often one of the last few. */
  <T> T recentOf(List<T> some) {
    return oneOf(percent(30) ? some : some.subList(Math.max(0, some.size() - 4), some.size()));
  }
}
