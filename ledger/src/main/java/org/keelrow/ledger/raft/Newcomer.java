package org.keelrow.ledger.raft;

import java.io.IOException;
import java.io.InterruptedIOException;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.Seats;
import org.keelrow.protocol.codec.In;

/**
 * A replica that the leader is preparing for a seat. Ratis would seat it once it has stored the
 * log, so Ratis hears that it holds an entry only when it has applied that entry to a whole state.
 */
final class Newcomer {
  final Seats.Seat seat;

  // Guarded by this.
  private long applied = -1;
  private @Nullable String trouble;
  private int unanswered;
  private boolean asking;
  private boolean dismissed;

  Newcomer(Seats.Seat seat) {
    this.seat = seat;
  }

  /** Asks how far it has come, unless it has yet to answer. */
  synchronized void ask(Peers peers) {
    if (!asking) {
      asking = true;
      var _ =
          peers
              .call(seat.number(), Call.PROGRESS.with(new byte[0]))
              .thenApply(reply -> In.decode(reply, Progress::read))
              .whenComplete((progress, _) -> hear(progress));
    }
  }

  private synchronized void hear(@Nullable Progress progress) {
    asking = false;
    if (progress == null) {
      trouble = "does not answer the leader";
      unanswered++;
    } else if (!progress.trouble().isEmpty()) {
      trouble = progress.trouble();
    } else {
      trouble = null;
      applied = progress.applied();
    }
    notifyAll();
  }

  /** Why it is getting nowhere, if it is. */
  synchronized @Nullable String trouble() {
    return trouble == null ? null : "the newcomer at " + seat.holder().address() + " " + trouble;
  }

  /** Throws if it may have restarted, since it then applies nothing until it is sent more. */
  synchronized void awaitApplied(long index) throws IOException {
    int before = unanswered;
    try {
      while (applied < index && !dismissed && unanswered == before) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    if (applied < index) {
      throw new IOException("the newcomer has not applied entry " + index);
    }
  }

  /** The change has ended, or is to end. */
  synchronized void dismiss() {
    dismissed = true;
    notifyAll();
  }
}
