package org.keelrow.net;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Warnings that a peer can cause at will. One is logged in five seconds, and the rest counted. */
public final class Warnings {
  private static final long QUIET_NANOS = Duration.ofSeconds(5).toNanos();

  private final Logger log;
  private long quietUntil = System.nanoTime();
  private long skipped;

  public Warnings(Logger log) {
    this.log = log;
  }

  /** Takes the arguments of {@link Logger#warn(String, Object...)}. From any thread. */
  public synchronized void warn(String format, @Nullable Object... arguments) {
    long now = System.nanoTime();
    if (now - quietUntil < 0) {
      skipped++;
      return;
    }
    log.warn(skipped == 0 ? format : format + " (" + skipped + " more were not logged)", arguments);
    quietUntil = now + QUIET_NANOS;
    skipped = 0;
  }
}
