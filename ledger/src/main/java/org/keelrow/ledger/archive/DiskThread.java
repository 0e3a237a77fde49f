package org.keelrow.ledger.archive;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/** Runs writes in order. After one has failed it runs no more, so no later sync can hide that. */
final class DiskThread implements AutoCloseable {
  interface Write {
    void run() throws IOException;
  }

  private final ExecutorService thread;
  private volatile @Nullable IOException failure;

  DiskThread(String name) {
    thread = Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name(name).factory());
  }

  /** Completes once the write has run or been given up. */
  CompletableFuture<Void> later(Write write) {
    try {
      return CompletableFuture.runAsync(() -> run(write), thread);
    } catch (RejectedExecutionException closed) {
      failure = new IOException("the archive is closed", closed);
      return CompletableFuture.completedFuture(null);
    }
  }

  /** Throws if this write or any before it has failed. */
  void await(Write write) throws IOException {
    later(write).join();
    IOException failed = failure;
    if (failed != null) {
      throw new IOException(failed.getMessage(), failed);
    }
  }

  @Nullable IOException failure() {
    return failure;
  }

  private void run(Write write) {
    try {
      if (failure == null) {
        write.run();
      }
    } catch (IOException | RuntimeException e) {
      failure = new IOException("cannot write the archive: " + e.getMessage(), e);
    }
  }

  @Override
  public void close() {
    thread.close();
  }
}
