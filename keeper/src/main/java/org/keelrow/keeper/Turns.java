package org.keelrow.keeper;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.keelrow.net.Fingerprint;

/**
 * Shares a few places for transfers among logs. A guest's source may be slow on purpose, so a guest
 * that has had over twice the time of a log that waits gives way to it. Each turn of an honest
 * guest is then longer than its last, until one is enough.
 */
final class Turns {
  private static final long LEAST_NANOS = Duration.ofSeconds(10).toNanos();

  private record Turn(long began, Runnable stop) {}

  private final int places;
  private final Predicate<Fingerprint> isGuest;
  private final LongSupplier nanos;
  private final Map<Fingerprint, Turn> running = new HashMap<>();
  private final Map<Fingerprint, Long> spent = new HashMap<>();

  Turns(int places, Predicate<Fingerprint> isGuest, LongSupplier nanos) {
    this.places = places;
    this.isGuest = isGuest;
    this.nanos = nanos;
  }

  /** Whether a log can {@link #begin} now. It may stop another's turn for that. */
  boolean makeRoomFor(Fingerprint log) {
    if (running.size() == places) {
      running.keySet().stream()
          .filter(isGuest)
          .max(Comparator.comparingLong(this::timeOf))
          .filter(guest -> timeOf(guest) > 2 * timeOf(log) + LEAST_NANOS)
          .ifPresent(this::stop);
    }
    return running.size() < places;
  }

  void begin(Fingerprint log, Runnable stop) {
    running.put(log, new Turn(nanos.getAsLong(), stop));
  }

  void end(Fingerprint log) {
    spent.put(log, timeOf(log));
    running.remove(log);
  }

  private void stop(Fingerprint log) {
    if (running.get(log) instanceof Turn turn) {
      end(log);
      turn.stop().run();
    }
  }

  private long timeOf(Fingerprint log) {
    return spent.getOrDefault(log, 0L)
        + (running.get(log) instanceof Turn turn ? nanos.getAsLong() - turn.began() : 0);
  }
}
