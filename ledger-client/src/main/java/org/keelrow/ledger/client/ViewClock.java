package org.keelrow.ledger.client;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;

/**
 * The clock by which a view of the ledger ages. It is {@link System#nanoTime} and the time that it
 * missed while this machine was suspended. Only the calendar clock shows that time, so a clock that
 * is put forward counts too, and makes a view look old until the next probe.
 */
public final class ViewClock {
  private static final ViewClock OF_THIS_MACHINE =
      new ViewClock(System::nanoTime, System::currentTimeMillis);

  /** Less than this is the clocks' rounding. */
  private static final long LEAST_NANOS = Duration.ofMillis(100).toNanos();

  /** A view this old is stale in any case, and the sum does not overflow. */
  private static final long MOST_NANOS = Duration.ofDays(30).toNanos();

  /**
   * @param gap how far the calendar clock is ahead of the other
   */
  private record Seen(long gap, long missed) {}

  private final LongSupplier nanos;
  private final LongSupplier epochMs;
  private final AtomicReference<Seen> seen;

  ViewClock(LongSupplier nanos, LongSupplier epochMs) {
    this.nanos = nanos;
    this.epochMs = epochMs;
    this.seen = new AtomicReference<>(new Seen(gapAt(nanos.getAsLong()), 0));
  }

  /** The time in nanoseconds, from any origin. It never goes back. */
  public static long now() {
    return OF_THIS_MACHINE.read();
  }

  long read() {
    while (true) {
      Seen last = requireNonNull(seen.get());
      long before = nanos.getAsLong();
      long gap = gapAt(before);
      if (Math.abs(gap - last.gap) < LEAST_NANOS) {
        return before + last.missed;
      }
      // A pause of this thread between the two readings is no suspension.
      if (nanos.getAsLong() - before < LEAST_NANOS / 10) {
        long more = Math.clamp(gap - last.gap, 0, MOST_NANOS);
        seen.compareAndSet(last, new Seen(gap, last.missed + more));
      }
    }
  }

  private long gapAt(long reading) {
    return epochMs.getAsLong() * 1_000_000 - reading;
  }
}
