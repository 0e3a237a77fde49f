package org.keelrow.keeper;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.keelrow.net.Fingerprint;

/** Fetches guests' segments in {@link Turns}, one guest at a time and off the caller's thread. */
final class GuestFetches implements AutoCloseable {
  private static final long WAIT_NANOS = Duration.ofSeconds(1).toNanos();

  private final Turns turns = new Turns(1, _ -> true, System::nanoTime);
  private final Map<Fingerprint, Thread> running = new HashMap<>();

  synchronized boolean isUnderWay(Fingerprint log) {
    return running.containsKey(log);
  }

  /**
   * Waits a moment for the log's turn, and does nothing if that has not come.
   *
   * @param fetch is interrupted when it must give way
   */
  synchronized void tryToBegin(Fingerprint log, Runnable fetch) throws InterruptedException {
    for (long until = System.nanoTime() + WAIT_NANOS; !turns.makeRoomFor(log); ) {
      long left = until - System.nanoTime();
      if (left <= 0) {
        return;
      }
      TimeUnit.NANOSECONDS.timedWait(this, left);
    }
    Thread thread =
        Thread.ofPlatform()
            .name("guest-history")
            .start(
                () -> {
                  try {
                    fetch.run();
                  } finally {
                    end(log);
                  }
                });
    running.put(log, thread);
    turns.begin(log, thread::interrupt);
  }

  /** Returns once none is under way. */
  @Override
  public synchronized void close() {
    running.values().forEach(Thread::interrupt);
    try {
      while (!running.isEmpty()) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void end(Fingerprint log) {
    turns.end(log);
    running.remove(log);
    notifyAll();
  }
}
