package org.keelrow.ledger;

import java.time.Duration;
import java.util.concurrent.Callable;

/** Waits for what must happen, for far longer than it ever should take. */
public final class Await {
  private static final Duration LIMIT = Duration.ofSeconds(60);

  private Await() {}

  public static void until(String what, Callable<Boolean> condition) throws Exception {
    long started = System.nanoTime();
    while (!condition.call()) {
      if (System.nanoTime() - started > LIMIT.toNanos()) {
        throw new AssertionError("never happened: " + what);
      }
      Thread.sleep(20);
    }
  }
}
