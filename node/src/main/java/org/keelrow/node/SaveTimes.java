package org.keelrow.node;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Problem;
import org.keelrow.net.Timings;

/** How long a node's batches wait for its keepers. They are saved in the order given. */
final class SaveTimes {
  private static final Duration SLOW = Duration.ofSeconds(1);
  private static final Duration STUCK = Duration.ofSeconds(5);
  private static final Duration REMEMBERED = Duration.ofMinutes(1);

  /** One slow save may be a pause of this process. */
  private static final int SLOW_IN_A_ROW = 3;

  private final LongSupplier clock;
  private final Timings timings = new Timings();
  private final LongArrayFIFOQueue begun = new LongArrayFIFOQueue();
  private int slowInARow;
  private long lastSlowNanos;
  private long lastSlowEnded;

  SaveTimes(LongSupplier nanos) {
    this.clock = nanos;
    this.lastSlowEnded = nanos.getAsLong();
  }

  synchronized void onAppended() {
    begun.enqueue(clock.getAsLong());
  }

  synchronized void onSaved(long batches) {
    long now = clock.getAsLong();
    for (int i = 0; i < batches; i++) {
      long began = begun.dequeueLong();
      timings.add(now - began);
      if (i == 0) {
        judge(began, now);
      }
    }
  }

  synchronized Duration unsavedFor() {
    return Duration.ofNanos(begun.isEmpty() ? 0 : clock.getAsLong() - begun.firstLong());
  }

  Timings timings() {
    return timings;
  }

  synchronized @Nullable Problem problem() {
    Duration waited = unsavedFor();
    if (waited.compareTo(STUCK) >= 0) {
      return Problem.warning(
          "save_slow", "has waited %d s for its keepers to save".formatted(waited.toSeconds()));
    }
    return slowInARow >= SLOW_IN_A_ROW && clock.getAsLong() - lastSlowEnded < REMEMBERED.toNanos()
        ? Problem.warning(
            "save_slow", "takes %d ms to save at its keepers".formatted(lastSlowNanos / 1_000_000))
        : null;
  }

  /** Saves that waited through the same stall count as one. */
  private void judge(long began, long now) {
    if (now - began < SLOW.toNanos()) {
      slowInARow = 0;
    } else if (began - lastSlowEnded >= 0) {
      slowInARow++;
      lastSlowNanos = now - began;
      lastSlowEnded = now;
    }
  }
}
