package org.keelrow.drill.run;

import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Passes the record to its observers, on a thread of its own. */
public final class Recorder {
  private static final int MOST_BATCHES = 50_000;

  private final List<Observer> observers = new CopyOnWriteArrayList<>();
  private final BlockingQueue<Runnable> queue = new ArrayBlockingQueue<>(MOST_BATCHES);

  Recorder(Threads threads) {
    threads.start("recorder", this::deliver);
  }

  public void add(Observer observer) {
    observers.add(observer);
  }

  /** Runs a task on the observers' thread, after all that was recorded so far, and waits for it. */
  public <T> T call(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, this::put).join();
  }

  public void record(List<Consumer<Observer>> entries) {
    put(() -> entries.forEach(observers::forEach));
  }

  private void put(Runnable task) {
    Threads.blocking(
        () -> {
          queue.put(task);
          return task;
        });
  }

  private void deliver() {
    while (true) {
      Threads.blocking(queue::take).run();
    }
  }
}
