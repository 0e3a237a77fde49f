package org.keelrow.node;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.keelrow.net.Fingerprint;

/**
 * The last mail that a node has sent to nodes with standbys, to be sent again after a takeover.
 * Parties bear duplicates, and would repeat it all in time, so it may forget any of it.
 */
final class RecentMail {
  static final long MOST_BYTES = 16 << 20;
  static final Duration KEPT = Duration.ofSeconds(15);

  /** Mail leaves a node once it has saved, so it has dealt with what came this long before that. */
  static final Duration IN_FLIGHT = Duration.ofSeconds(1);

  private static final int OVERHEAD_BYTES = 64;

  @SuppressWarnings("ArrayRecordComponent") // Never changed.
  private record Sent(Object route, Receiver to, long nanos, byte[] frame) {}

  private static final class Receiver {
    final Fingerprint node;
    volatile long heardNanos;
    int frames;

    Receiver(Fingerprint node, long now) {
      this.node = node;
      this.heardNanos = now;
    }
  }

  private final LongSupplier clock;
  private final Queue<Sent> sent = new ArrayDeque<>();
  private final Map<Fingerprint, Receiver> receivers = new ConcurrentHashMap<>();
  private long bytes;

  RecentMail(LongSupplier nanos) {
    this.clock = nanos;
  }

  synchronized void add(Object route, Fingerprint node, byte[] frame) {
    long now = clock.getAsLong();
    Receiver to = receivers.computeIfAbsent(node, _ -> new Receiver(node, now));
    to.frames++;
    sent.add(new Sent(route, to, now, frame));
    bytes += frame.length + OVERHEAD_BYTES;
    forgetOld(now);
  }

  void onHeard(Fingerprint node) {
    if (receivers.get(node) instanceof Receiver known) {
      known.heardNanos = clock.getAsLong();
    }
  }

  /** What was sent this way and may not have been dealt with, the oldest first. */
  synchronized List<byte[]> inDoubt(Object route) {
    forgetOld(clock.getAsLong());
    return sent.stream()
        .filter(each -> each.route.equals(route))
        .filter(each -> each.to.heardNanos - each.nanos <= IN_FLIGHT.toNanos())
        .map(Sent::frame)
        .toList();
  }

  private void forgetOld(long now) {
    while (bytes > MOST_BYTES || (bytes > 0 && now - sent.element().nanos > KEPT.toNanos())) {
      Sent oldest = sent.remove();
      bytes -= oldest.frame.length + OVERHEAD_BYTES;
      if (--oldest.to.frames == 0) {
        receivers.remove(oldest.to.node);
      }
    }
  }
}
