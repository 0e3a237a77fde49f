package org.keelrow.ledger.raft;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Threads that each run one step again and again, until they are closed. */
public final class Loops implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Loops.class);

  /** One round of a thread's work. */
  public interface Step {
    void run() throws InterruptedException;
  }

  private final List<Thread> threads = new CopyOnWriteArrayList<>();

  public void repeat(String name, Step step) {
    Runnable loop =
        () -> {
          try {
            while (!Thread.interrupted()) {
              step.run();
            }
          } catch (InterruptedException e) {
            LOG.debug("Stopped the {} thread", name);
          }
        };
    threads.add(Thread.ofPlatform().daemon().name(name).start(loop));
  }

  /** Waits for the steps to end, so that none meets what is closed next. */
  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
    try {
      for (Thread thread : threads) {
        thread.join(Duration.ofSeconds(5));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
