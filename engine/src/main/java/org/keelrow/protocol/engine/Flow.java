package org.keelrow.protocol.engine;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.command.Urgency;

/** One party's commands of one kind for one other node. They begin in the order that they came. */
final class Flow {
  /** So many opens may be under way beyond those that ended in about the last five seconds. */
  private static final int FEWEST_OPENS = 128;

  private static final double OPENS_MEMORY_MS = 5000;

  enum Kind {
    /** A change of a contract. It needs credit with the other end. */
    CHANGE,
    /** The same, with the stricter credit of both ends. It is never refused. */
    BULK,
    /** It loads hubs that are not chosen yet, so it also goes by how fast opens end. */
    OPEN,
    /** It comes before one of those, or in its place, and loads only this node. */
    LOCAL
  }

  /** What commands must have in common to wait for each other. */
  record Key(Kind kind, Object peer, Object path) {}

  record Order(Admission.Request request, int peer, long arrivedNanos, long arrivedAt) {
    long ticket() {
      return request.ticket();
    }

    boolean protects() {
      return request.urgency() == Urgency.PROTECTIVE;
    }
  }

  final Key key;
  final Admission.Client client;
  final Lane lane;
  private final Deque<Order> waiting = new ArrayDeque<>(2);

  /** Whether it has a place among those that take turns. */
  boolean ready;

  /** The height at which one was last done, or at which one first had to wait. */
  long movedAt;

  int underWay;

  /** How many of those under way had stalled, and so hold back no others. */
  int stalled;

  private double endedLately;

  Flow(Key key, Admission.Client client, Lane lane) {
    this.lane = lane;
    this.key = key;
    this.client = client;
  }

  int length() {
    return waiting.size();
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  Order first() {
    return waiting.element();
  }

  void add(Order order) {
    waiting.add(order);
    lane.onAdded(waiting.size(), order.arrivedNanos());
  }

  Order removeFirst() {
    Order first = waiting.remove();
    lane.onRemoved(waiting.size());
    return first;
  }

  /** Null if it may not be refused. */
  @Nullable Order removeSecond() {
    Order first = waiting.remove();
    Order second = waiting.element().protects() ? null : waiting.remove();
    waiting.addFirst(first);
    if (second != null) {
      lane.onRemoved(waiting.size());
    }
    return second;
  }

  /** Whether it must refuse one, if so many more came. */
  boolean refuses(int more, long nanos) {
    return key.kind != Kind.BULK && length() + more > 0 && lane.refuses(length(), more, nanos);
  }

  void onEnded() {
    underWay--;
    stalled = Math.min(stalled, underWay);
    endedLately++;
  }

  void onBlock(long blockMs) {
    endedLately *= Math.exp(-blockMs / OPENS_MEMORY_MS);
  }

  boolean hasRoom() {
    return key.kind != Kind.OPEN || underWay - stalled < FEWEST_OPENS + endedLately;
  }
}
