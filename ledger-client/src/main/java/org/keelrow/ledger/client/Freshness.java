package org.keelrow.ledger.client;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;

/**
 * Works out, from one probe at a time, when a follower's view was last known to be current.
 *
 * <p>A probe is answered with a height that a quorum confirmed after the probe was sent. Once that
 * height has been delivered, the view is at least as new as the <em>sending</em>. No time of
 * arrival counts, so blocks that sat in a buffer or came from a cut-off replica never look fresh.
 */
final class Freshness {
  private record Answered(long sentNanos, long height) {}

  private final long intervalNanos;
  private final Deque<Answered> undelivered = new ArrayDeque<>();
  private long sentNanos;
  private boolean unanswered;

  Freshness(Duration interval, long now) {
    this.intervalNanos = interval.toNanos();
    this.sentNanos = now - intervalNanos;
  }

  /** Whether to send a probe, which then counts as sent at this time. */
  boolean takeTurn(long now) {
    if (unanswered || now - sentNanos < intervalNanos) {
      return false;
    }
    sentNanos = now;
    unanswered = true;
    return true;
  }

  /** How long nothing can be due, unless a frame comes. */
  long quietNanos(long now) {
    long untilTurn = intervalNanos - (now - sentNanos);
    return unanswered ? Math.max(untilTurn, intervalNanos / 8) : untilTurn;
  }

  boolean isOverdue(long now, Duration patience) {
    return unanswered && now - sentNanos > patience.toNanos();
  }

  /** Whether blocks that were confirmed this long ago have yet to be delivered. */
  boolean isOwedBlocks(long now, Duration patience) {
    return !undelivered.isEmpty() && now - undelivered.element().sentNanos() > patience.toNanos();
  }

  void answered(long height) {
    unanswered = false;
    undelivered.add(new Answered(sentNanos, height));
  }

  /** The time as of which a view at this height is current, if that has moved on. */
  OptionalLong delivered(long height) {
    OptionalLong asOf = OptionalLong.empty();
    while (!undelivered.isEmpty() && undelivered.element().height() <= height) {
      asOf = OptionalLong.of(undelivered.remove().sentNanos());
    }
    return asOf;
  }
}
