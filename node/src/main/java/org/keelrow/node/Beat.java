package org.keelrow.node;

import java.time.Duration;

/**
 * How long a node leaves a group open after it has committed the last. Saves that come back late
 * are the sign of a core that is short of time, which then spends less of it on commits.
 */
final class Beat {
  private static final int SAVES_A_BEAT = 2;

  /** About how many saves it takes to follow a change. */
  private static final int MEMORY = 64;

  private final long shortest;
  private final long longest;
  private final Duration hold;
  private volatile long usualSaveNanos;

  Beat(Duration shortest, Duration longest, Duration hold) {
    this.shortest = shortest.toNanos();
    this.longest = longest.toNanos();
    this.hold = hold;
  }

  /** A single core cannot afford the packets and wake-ups that buy a short wait. */
  static Beat forCores(int cores) {
    return cores == 1
        ? new Beat(Duration.ofMillis(7), Duration.ofMillis(16), Duration.ofMillis(50))
        : new Beat(Duration.ZERO, Duration.ZERO, Duration.ZERO);
  }

  /** One thread at a time. A long stall counts for little, so that it is soon forgotten. */
  void onSaved(long tookNanos) {
    long usual = usualSaveNanos;
    usualSaveNanos = usual + (Math.min(tookNanos, 4 * longest) - usual) / MEMORY;
  }

  /** How long the slowest keeper's entries are gathered. */
  Duration hold() {
    return hold;
  }

  long nanos() {
    return Math.clamp(SAVES_A_BEAT * usualSaveNanos, shortest, longest);
  }
}
