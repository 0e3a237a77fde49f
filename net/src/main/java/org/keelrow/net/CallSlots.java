package org.keelrow.net;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/** A semaphore for calls through relays, in which retries go last. For one thread. */
final class CallSlots {
  private final Executor loop;
  private final Queue<Runnable> firstTries = new ArrayDeque<>();
  private final Queue<Runnable> retries = new ArrayDeque<>();
  private int free;

  CallSlots(int count, Executor loop) {
    this.free = count;
    this.loop = loop;
  }

  /** Runs the call once it has a slot, which it must {@link #release}. */
  void acquire(boolean isRetry, Runnable call) {
    if (free > 0) {
      free--;
      call.run();
    } else {
      (isRetry ? retries : firstTries).add(call);
    }
  }

  void release() {
    Runnable next = (firstTries.isEmpty() ? retries : firstTries).poll();
    if (next == null) {
      free++;
    } else {
      loop.execute(next);
    }
  }
}
