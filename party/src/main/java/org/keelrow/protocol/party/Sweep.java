package org.keelrow.protocol.party;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.party.core.MachineContext;
import org.keelrow.protocol.party.core.RequestState;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/**
 * Deletes the live request ids that are past their retention. It is part of the backlog, and reads
 * as many records at a time as it is allowed.
 *
 * <p>It goes through all of them once in a lease length. It also reads on through the request ids
 * three times as fast as marks are filed, so that old marks are a quarter of the young ones.
 */
final class Sweep {
  private static final int MARKS_A_RUN = 256;
  private static final int READS_A_MARK = 3;

  private final Store store;
  private long dueAt = Long.MAX_VALUE;
  private int readsOwed;

  /** The key at which it goes on. */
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
    } else if (c.height() <= c.margins.retention() || sweepRequests(c, most)) {
      dueAt = c.height() + c.params.lease();
    }
  }

  /** Ids are in no order of age, so all are read. Says if it reached the last. */
  private boolean sweepRequests(MachineContext c, int most) {
    byte[] prefix = Records.prefix(c.account, Records.Kind.REQUEST);
    List<Write> page =
        Records.page(store, prefix, nextRequest == null ? prefix : nextRequest, most + 1);
    nextRequest = page.size() > most ? page.removeLast().key() : null;
    for (Write record : page) {
      long id = ByteBuffer.wrap(Records.id(record.key())).getLong();
      RequestState request = RequestState.decode(id, Objects.requireNonNull(record.value()));
      long kept = request.isBrief() ? c.margins.markRetention() : c.margins.retention();
      // One that is in memory may have a change that is not saved yet.
      if (request.height() + kept < c.height()
          && request.keptFrom(store, c.account).orElse(c.height()) + kept < c.height()
          && c.requests.table.peek(id) == null) {
        c.outbox.write(new Write(record.key(), null));
      }
    }
    return nextRequest == null;
  }
}
