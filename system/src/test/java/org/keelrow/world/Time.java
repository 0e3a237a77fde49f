package org.keelrow.world;

import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** The JDK's clocks and timers. */
public final class Time {
  static final Instant BEGINNING = Instant.parse("2030-03-04T09:00:00Z");

  /** A thread that reads the clock more often in one step may be waiting for it to move. */
  private static final int FREE_READINGS = 10_000;

  private static final long READING_NANOS = 100;

  static int readings;

  private Time() {}

  public static long nanoTime() {
    if (Program.current() != null && ++readings > FREE_READINGS) {
      World.pass(READING_NANOS);
    }
    return World.now();
  }

  public static long currentTimeMillis() {
    return BEGINNING.toEpochMilli() + nanoTime() / 1_000_000;
  }

  @Hook({"java/time/Clock.currentInstant("})
  public static Object instant() {
    return BEGINNING.plusNanos(nanoTime());
  }

  /** The judge orders calls by their times in microseconds, so no two may be the same. */
  @Hook("org/keelrow/check/record/RecordFile.now(")
  public static void beforeATimeIsRecorded() {
    World.pass(1000);
  }

  @Hook("java/lang/VirtualThread.schedule(")
  public static Object timeout(Thread thread, Runnable expire, long delay, TimeUnit unit) {
    return World.after(unit.toNanos(delay), expire);
  }

  @Hook("java/util/concurrent/CompletableFuture.delayedExecutor(JLjava/util/concurrent/TimeUnit;)")
  public static Object delayed(long delay, TimeUnit unit) {
    return delayed(delay, unit, Runnable::run);
  }

  @Hook("java/util/concurrent/CompletableFuture.delayedExecutor(JLjava/util/concurrent/TimeUnit;L")
  public static Object delayed(long delay, TimeUnit unit, Executor then) {
    return (Executor) task -> later(unit.toNanos(delay), () -> then.execute(task));
  }

  @Hook("java/util/concurrent/CompletableFuture.orTimeout(")
  public static Object orTimeout(CompletableFuture<?> future, long delay, TimeUnit unit) {
    return unlessDone(
        future, unit.toNanos(delay), () -> future.completeExceptionally(new TimeoutException()));
  }

  @Hook("java/util/concurrent/CompletableFuture.completeOnTimeout(")
  public static <T> Object completeOnTimeout(
      CompletableFuture<T> future, T value, long delay, TimeUnit unit) {
    return unlessDone(future, unit.toNanos(delay), () -> future.complete(value));
  }

  private static Object unlessDone(CompletableFuture<?> future, long nanos, Runnable task) {
    World.Event timer = later(nanos, task);
    var _ = future.whenComplete((_, _) -> timer.cancel(false));
    return future;
  }

  private static World.Event later(long nanos, Runnable task) {
    Program program = Program.required();
    return World.after(nanos, () -> Threads.start(program, "timer", task));
  }
}
