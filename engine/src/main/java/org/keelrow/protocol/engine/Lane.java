package org.keelrow.protocol.engine;

/**
 * The {@link Flow}s of all an engine's parties that have one kind and peer. They wait for the same
 * node, so they are measured together: among thousands of parties no one flow would show an
 * overload.
 */
final class Lane {
  final Pressure pressure;

  /** The height at which one of its commands was last done. */
  long movedAt;

  /** The last block that found it with a flow. */
  long usedAt;

  private int waiting;
  private int queues;

  Lane(Pressure pressure) {
    this.pressure = pressure;
  }

  /** A flow's queue has grown by one, to this length. */
  void onAdded(int length, long nanos) {
    if (waiting++ == 0) {
      pressure.onQueued(nanos);
    }
    queues += length == 1 ? 1 : 0;
  }

  /** A flow's queue has shrunk by one, to this length. */
  void onRemoved(int length) {
    waiting--;
    queues -= length == 0 ? 1 : 0;
  }

  void onDone(long height, long nanos) {
    movedAt = height;
    pressure.onDone(nanos, waiting);
  }

  /**
   * Whether a flow with a queue of this length must refuse one, if so many more came. It need not
   * while it has no more than an equal share, so a flood costs a quiet party nothing.
   */
  boolean refuses(int length, int more, long nanos) {
    long sharing = queues + (length == 0 ? 1 : 0);
    return pressure.refuses((int) Math.min(waiting + more, (length + more) * sharing), nanos);
  }
}
