package org.keelrow.node.api.results;

import org.keelrow.api.v1.ErrorCode;
import org.keelrow.node.api.common.ApiError;

/**
 * The part of the heap that books may fill while they are worked out. Whatever a report keeps for
 * each contract, month, step or row is counted here, by an estimate of its size.
 */
public final class ReportRoom {
  /** A query's turn brings this much with it, so large books never shut out a small one. */
  private static final long OWN_BYTES = 4 << 20;

  private static final long GRANT_BYTES = 1 << 20;

  /** A report has no room to go on. What it was building is of no more use. */
  static final class Full extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** Whether it would not fit with no other report beside it. */
    final boolean evenAlone;

    private Full(boolean evenAlone) {
      super(null, null, false, false);
      this.evenAlone = evenAlone;
    }

    ApiError refusal() {
      return evenAlone
          ? new ApiError(
              ErrorCode.NO_CAPACITY,
              "this report needs over a quarter of the node's heap; ask for fewer days or rows, or"
                  + " raise heapMb in the node's jvm.toml")
          : new ApiError(ErrorCode.OVERLOADED, "other large reports are under way; ask again");
    }
  }

  private final long most;
  private long lent;

  public ReportRoom(long heapBytes) {
    most = heapBytes / 4;
  }

  /** What one report holds. */
  final class Claim implements AutoCloseable {
    private long used;
    private long borrowed;

    void add(long bytes) {
      used += bytes;
      if (used > OWN_BYTES + borrowed) {
        borrow(used - OWN_BYTES - borrowed + GRANT_BYTES);
      }
    }

    /** One that is refused gives all back in the same step, so of several the last goes on. */
    private void borrow(long more) {
      synchronized (ReportRoom.this) {
        if (lent + more > most) {
          Full full = new Full(borrowed + more > most);
          close();
          throw full;
        }
        lent += more;
        borrowed += more;
      }
    }

    @Override
    public void close() {
      synchronized (ReportRoom.this) {
        lent -= borrowed;
        borrowed = 0;
        used = 0;
      }
    }
  }

  /** The size of what outlasts a report, which counts again for each that uses it. */
  static final class Kept {
    private Claim claim;
    private long bytes;

    Kept(Claim claim) {
      this.claim = claim;
    }

    void countFor(Claim next) {
      claim = next;
      next.add(bytes);
    }

    void add(long more) {
      bytes += more;
      claim.add(more);
    }
  }
}
