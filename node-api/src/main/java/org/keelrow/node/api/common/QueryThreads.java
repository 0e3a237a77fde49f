package org.keelrow.node.api.common;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * The threads that work on queries, whose number the shares' turns limit, and on blotters. They are
 * not virtual, since those take no turns on a core: one token's queue of scans kept all others
 * waiting.
 */
public final class QueryThreads {
  private static final Executor POOL =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("query-", 0).daemon().factory());

  private QueryThreads() {}

  public static <T> CompletableFuture<T> start(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, POOL);
  }

  /** Blocks until it is done. */
  public static void run(Runnable work) {
    CompletableFuture.runAsync(work, POOL).join();
  }
}
