package org.keelrow.protocol.party;

import java.nio.ByteBuffer;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.party.core.Journal;
import org.keelrow.protocol.party.core.MachineContext;
import org.keelrow.protocol.party.core.RequestState;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/**
 * Deletes archived events and request ids that are past their retention. It is part of the backlog,
 * and reads as many records at a time as it is allowed.
 *
 * <p>It goes through all of them once in a lease length. It also reads on through the request ids
 * three times as fast as marks are filed, so that old marks are a quarter of the young ones.
 */
final class Sweep {
  private static final int MARKS_A_RUN = 256;
  private static final int READS_A_MARK = 3;

  private final Store store;
  private long dueAt = Long.MAX_VALUE;
  private boolean eventsDone;
  private int readsOwed;

  /** The keys at which it goes on. */
  private byte @Nullable [] nextEvents;

  private byte @Nullable [] nextRequest;

  Sweep(Store store) {
    this.store = store;
  }

  /** The parties of a node are due at different heights. */
  void start(MachineContext c) {
    dueAt = c.height() + c.account % c.params.lease();
  }

  boolean isDue(MachineContext c) {
    return c.height() >= dueAt || readsOwed > 0 || c.requests.marksSinceSweep >= MARKS_A_RUN;
  }

  void run(MachineContext c, int most) {
    readsOwed += READS_A_MARK * c.requests.marksSinceSweep;
    c.requests.marksSinceSweep = 0;
    if (c.height() < dueAt) {
      int reads = Math.min(most, readsOwed);
      readsOwed = sweepRequests(c, reads) ? 0 : readsOwed - reads;
    } else if (c.height() <= c.margins.retention() || (eventsDone && sweepRequests(c, most))) {
      dueAt = c.height() + c.params.lease();
      eventsDone = false;
    } else if (!eventsDone) {
      eventsDone = sweepEvents(c, most);
    }
  }

  /** Events are in order of age, so it stops at the first that stays. Says if it got there. */
  private boolean sweepEvents(MachineContext c, int most) {
    long before = c.height() - c.margins.retention();
    long archived = store.archive().through(c.account);
    nextEvents =
        scan(
            c,
            Records.Kind.EVENTS,
            nextEvents,
            most,
            (key, value) -> {
              Event last = Journal.decode(value).getLast();
              boolean old = last.height() < before && last.number() <= archived;
              if (old) {
                c.outbox.write(new Write(key, null));
                c.journal.noteCount();
              }
              return old;
            });
    return nextEvents == null;
  }

  /** Ids are in no order of age, so all are read. Says if it reached the last. */
  private boolean sweepRequests(MachineContext c, int most) {
    nextRequest =
        scan(
            c,
            Records.Kind.REQUEST,
            nextRequest,
            most,
            (key, value) -> {
              long id = ByteBuffer.wrap(Records.id(key)).getLong();
              RequestState request = RequestState.decode(id, value);
              long kept = request.isBrief() ? c.margins.markRetention() : c.margins.retention();
              // One that is in memory may have a change that is not saved yet.
              if (request.height + kept < c.height() && c.requests.table.peek(id) == null) {
                c.outbox.write(new Write(key, null));
              }
              return true;
            });
    return nextRequest == null;
  }

  /** Returns the key at which to go on, if it stopped for having read enough. */
  private byte @Nullable [] scan(
      MachineContext c,
      Records.Kind kind,
      byte @Nullable [] from,
      int most,
      BiPredicate<byte[], byte[]> visitor) {
    byte[] prefix = Records.prefix(c.account, kind);
    byte[][] next = {null};
    int[] read = {0};
    store.scan(
        prefix,
        from == null ? prefix : from,
        (key, value) -> {
          next[0] = read[0]++ == most ? key : null;
          return next[0] == null && visitor.test(key, value);
        });
    return next[0];
  }
}
