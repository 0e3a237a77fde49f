package org.keelrow.node;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.ToLongFunction;
import org.keelrow.protocol.store.Write;

/**
 * One shard's batches on their way to the node's log. They get tickets of their own at once, so
 * that another thread can seal them while the shard goes on.
 */
final class ShardLog {
  private final ToLongFunction<List<Write>> log;
  private final Runnable whenOvertaken;
  private final Queue<List<Write>> unsealed = new ConcurrentLinkedQueue<>();
  private final Object sealing = new Object();

  /** Used in the shard's turns only. */
  private long added;

  // Guarded by this.
  private final LongArrayFIFOQueue ticketsInLog = new LongArrayFIFOQueue();
  private long savedInLog;
  private long saved;

  /**
   * @param log seals and appends a batch, and returns its ticket there
   * @param whenOvertaken hears that a batch was saved before its ticket was known
   */
  ShardLog(ToLongFunction<List<Write>> log, Runnable whenOvertaken) {
    this.log = log;
    this.whenOvertaken = whenOvertaken;
  }

  /** Returns the batch's ticket. It goes no further until {@link #flush}. */
  long add(List<Write> batch) {
    unsealed.add(batch);
    return ++added;
  }

  int unsealedWrites() {
    int writes = 0;
    for (List<Write> batch : unsealed) {
      writes += batch.size();
    }
    return writes;
  }

  /** Gives the log all that was added, in order. Any thread may call it. */
  void flush() {
    if (unsealed.isEmpty()) {
      return;
    }
    synchronized (sealing) {
      for (List<Write> batch; (batch = unsealed.poll()) != null; ) {
        if (noteTicket(log.applyAsLong(batch))) {
          whenOvertaken.run();
        }
      }
    }
  }

  /** Takes the last ticket that the node's log has saved, and returns the last of its own. */
  synchronized long savedWith(long ticketInLog) {
    savedInLog = Math.max(savedInLog, ticketInLog);
    while (!ticketsInLog.isEmpty() && ticketsInLog.firstLong() <= savedInLog) {
      ticketsInLog.dequeueLong();
      saved++;
    }
    return saved;
  }

  private synchronized boolean noteTicket(long ticketInLog) {
    ticketsInLog.enqueue(ticketInLog);
    return ticketInLog <= savedInLog;
  }
}
