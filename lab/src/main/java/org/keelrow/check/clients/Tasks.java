package org.keelrow.check.clients;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Threads that are waited for together. One that throws fails the run. */
public final class Tasks {
  private final Queue<CompletableFuture<Void>> started = new ConcurrentLinkedQueue<>();

  public void start(Runnable task) {
    started.add(CompletableFuture.runAsync(task, Thread::startVirtualThread));
  }

  public void join() {
    while (!started.isEmpty()) {
      started.remove().join();
    }
  }

  public static <T> void forEach(Collection<T> items, Consumer<T> action) {
    Tasks tasks = new Tasks();
    items.forEach(item -> tasks.start(() -> action.accept(item)));
    tasks.join();
  }

  public static void sleep(long millis) {
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(millis));
  }

  /** Whether the condition came to hold in time. */
  public static boolean await(Duration patience, BooleanSupplier condition) {
    long began = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - began > patience.toNanos()) {
        return false;
      }
      sleep(250);
    }
    return true;
  }

  public static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
