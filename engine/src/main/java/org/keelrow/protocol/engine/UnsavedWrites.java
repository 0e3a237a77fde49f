package org.keelrow.protocol.engine;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;

/** Counts an engine's writes that wait for the log, and how many of them the backlog made. */
final class UnsavedWrites {
  /** The writes of each flush, negative for the backlog's. */
  private final IntArrayFIFOQueue flushes = new IntArrayFIFOQueue();

  private long all;
  private long ofBacklog;

  void onFlush(int writes, boolean backlog) {
    if (writes > 0) {
      flushes.enqueue(backlog ? -writes : writes);
      all += writes;
      ofBacklog += backlog ? writes : 0;
    }
  }

  /** The oldest flush with writes is saved. */
  void onSaved() {
    int writes = flushes.dequeueInt();
    all -= Math.abs(writes);
    ofBacklog += Math.min(writes, 0);
  }

  boolean backlogHasItsThird() {
    return 3 * ofBacklog > all;
  }
}
