package org.keelrow.keeper.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.net.Fingerprint;

/** Keeps a running node's {@link LastSave} up to date, on a thread that no save waits for. */
final class LastSaveWriter {
  /** Leaves the disk to a keeper that shares it. */
  private static final long REST_MILLIS = 20;

  private final Cache cache;
  private final Fingerprint log;
  private final Semaphore news = new Semaphore(0);
  private volatile Position wanted = Position.START;
  private boolean stopped;

  LastSaveWriter(Cache cache, Fingerprint log) {
    this.cache = cache;
    this.log = log;
  }

  void start() {
    Thread.ofPlatform().name("last-save").daemon().start(this::run);
  }

  /** Returns at once. */
  void note(Position saved) {
    wanted = saved;
    news.release();
  }

  /** Waits for a note under way, and begins no other. */
  synchronized void stop() {
    stopped = true;
    news.release();
  }

  private void run() {
    do {
      LockSupport.parkNanos(MILLISECONDS.toNanos(REST_MILLIS));
      news.acquireUninterruptibly();
      news.drainPermits();
    } while (write());
  }

  private synchronized boolean write() {
    if (!stopped) {
      cache.noteLastSave(LastSave.running(log, wanted).encode());
    }
    return !stopped;
  }
}
