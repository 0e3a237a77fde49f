package org.keelrow.drill.run;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** A drill's threads. The first to fail fails the drill, and closing interrupts them all. */
public final class Threads implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(50);

  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private final Set<Thread> running = ConcurrentHashMap.newKeySet();

  public Thread start(String name, Runnable task) {
    Thread thread =
        Thread.ofPlatform()
            .name("drill-" + name)
            .daemon()
            .unstarted(
                () -> {
                  try {
                    task.run();
                  } catch (RuntimeException | Error e) {
                    failure.completeExceptionally(e);
                  } finally {
                    running.remove(Thread.currentThread());
                  }
                });
    running.add(thread);
    thread.start();
    return thread;
  }

  /**
   * Runs the main task until it returns, it or any other thread throws, or the caller is
   * interrupted.
   */
  public <T> T supervise(Supplier<T> main) {
    CompletableFuture<T> result = new CompletableFuture<>();
    start("main", () -> result.complete(main.get()));
    try {
      blocking(CompletableFuture.anyOf(result, failure).exceptionally(e -> e)::get);
      if (failure.isDone()) {
        failure.join();
      }
      return result.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Turns an interrupt, which only comes when the drill ends, into an unchecked exception. */
  public static <T> T blocking(Callable<T> wait) {
    try {
      return wait.call();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("the drill has ended");
    } catch (RuntimeException e) {
      throw e;
    } catch (Exception e) {
      throw new CompletionException(e);
    }
  }

  public static void join(Thread thread) {
    blocking(() -> thread.join(Duration.ofDays(365)));
  }

  public static void sleep(Duration time) {
    blocking(
        () -> {
          Thread.sleep(time);
          return time;
        });
  }

  public static void sleepUntil(long nanos) {
    sleep(Duration.ofNanos(nanos - System.nanoTime()));
  }

  /** Polls until the condition holds, and says whether it did in time. */
  public static boolean await(Duration patience, BooleanSupplier condition) {
    long started = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - started > patience.toNanos()) {
        return false;
      }
      sleep(POLL);
    }
    return true;
  }

  @Override
  public void close() {
    running.forEach(Thread::interrupt);
  }
}
