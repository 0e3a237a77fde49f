package org.keelrow.ledger;

import org.jspecify.annotations.Nullable;

/** Adds up the time that one thread spends on some work. Any thread may read it. */
final class BusyTime {
  private long finishedNanos;
  private @Nullable Long startedNanos;

  synchronized void start() {
    startedNanos = System.nanoTime();
  }

  synchronized void stop() {
    finishedNanos = nanos();
    startedNanos = null;
  }

  synchronized long nanos() {
    return finishedNanos + (startedNanos == null ? 0 : System.nanoTime() - startedNanos);
  }
}
