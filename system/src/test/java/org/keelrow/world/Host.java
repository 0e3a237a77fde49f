package org.keelrow.world;

import java.util.concurrent.locks.LockSupport;

/** The machine of one program, which outlasts its restarts. {@link Weather} changes its state. */
final class Host {
  private static final long STEP_NANOS = 20_000;
  private static final long SYNC_NANOS = 400_000;
  private static final long POLL_NANOS = 20_000_000;

  final String name;

  /** What it has written and not synced. A kill alone loses none of it. */
  final Disk disk = new Disk();

  /** What a thread's step takes on average, from one wait to the next. */
  long stepNanos = STEP_NANOS;

  long syncNanos = SYNC_NANOS;

  /** Whether no sync ends. */
  boolean diskHangs;

  /** What each byte that it receives takes. */
  long byteNanos;

  /** When its line will have carried all that it has been given. */
  long lineFreeAt;

  Host(String name) {
    this.name = name;
  }

  /** Ends all its faults. */
  void clear() {
    stepNanos = STEP_NANOS;
    syncNanos = SYNC_NANOS;
    diskHangs = false;
    byteNanos = 0;
  }

  /** Holds up the calling thread for as long as a sync takes. */
  void awaitSync() {
    long until = World.now() + World.RANDOM.nextLong(syncNanos / 2, syncNanos * 2);
    boolean interrupted = false;
    while (diskHangs || World.now() < until) {
      interrupted |= Thread.interrupted();
      LockSupport.parkNanos(diskHangs ? POLL_NANOS : until - World.now());
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
