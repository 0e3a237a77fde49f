package org.keelrow.ledger.raft;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/** Runs work that may block or throw on other threads. */
public final class Background {
  private Background() {}

  /** The result fails with whatever the task throws, or if the threads have been shut down. */
  public static <T> CompletableFuture<T> call(Executor threads, Callable<T> task) {
    var result = new CompletableFuture<T>();
    Runnable run =
        () -> {
          try {
            result.complete(task.call());
          } catch (Exception e) {
            result.completeExceptionally(e);
          }
        };
    try {
      threads.execute(run);
    } catch (RejectedExecutionException e) {
      result.completeExceptionally(new IOException("the replica is closed", e));
    }
    return result;
  }
}
