package org.keelrow.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.history.Attestation;
import org.keelrow.ledger.raft.ReplicatedLog;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/** What the replicated log holds. */
sealed interface Entry extends Writable {
  static Entry read(In in) {
    return switch (in.u8()) {
      case 1 -> new Tick(in.count(), Tick.UNBOUNDED, false, 0);
      case 2 -> new UnsignedBatch(submissions(in));
      case 3 -> new Tick(in.count(), (int) in.upTo(Tick.UNBOUNDED - 1), false, 0);
      case 4 -> new Tick(in.count(), (int) in.upTo(Tick.UNBOUNDED), true, 0);
      case 5 -> new Tick(in.count(), (int) in.upTo(Tick.UNBOUNDED), true, in.count() + 1);
      case 6 -> new Adopt(Edition.read(in));
      case 7 -> new Batch(submissions(in), in.id(), in.maybe(Attestation::read));
      default -> throw new Malformed("this kind of log entry needs a newer release");
    };
  }

  private static List<Blob> submissions(In in) {
    return in.list(Integer.MAX_VALUE, each -> Blob.read(each, ReplicatedLog.MAX_ENTRY_BYTES));
  }

  /**
   * Makes this block. A repeat does nothing, so retries cannot hurry the ledger.
   *
   * @param ration its bound on claims that risk no bond; logs of release 0.1.0 have none
   * @param packsHandOffs false in logs of releases up to 0.2.0, where a place held one transaction
   * @param epochMs the replicas' median; 0 under the first edition, whose blocks have no time
   */
  record Tick(long height, int ration, boolean packsHandOffs, long epochMs) implements Entry {
    static final int UNBOUNDED = Integer.MAX_VALUE;

    public Tick {
      Malformed.unless(packsHandOffs || epochMs == 0, "only old logs leave hand-offs unpacked");
    }

    @Override
    public void write(Out out) {
      if (epochMs > 0) {
        out.u8(5).count(height).count(ration).count(epochMs - 1);
      } else if (packsHandOffs) {
        out.u8(4).count(height).count(ration);
      } else if (ration == UNBOUNDED) {
        out.u8(1).count(height);
      } else {
        out.u8(3).count(height).count(ration);
      }
    }
  }

  /** Puts these rules in force from the next block on. A repeat does nothing. */
  record Adopt(Edition edition) implements Entry {
    @Override
    public void write(Out out) {
      out.u8(6).put(edition);
    }
  }

  /**
   * Submissions whose signatures the replica in this seat has checked for all. The first such entry
   * begins the hash chain and the archive.
   *
   * @param submissions each an encoded {@code Admitted}
   * @param signed that replica's signature of a block, if it has a new one
   */
  record Batch(List<Blob> submissions, int seat, @Nullable Attestation signed) implements Entry {
    @Override
    public void write(Out out) {
      out.u8(7).list(submissions).count(seat).maybe(signed);
    }
  }

  /**
   * A batch in a log of release 0.6.0 or earlier. Each submission is an encoded {@code Checked}.
   */
  record UnsignedBatch(List<Blob> submissions) implements Entry {
    @Override
    public void write(Out out) {
      out.u8(2).list(submissions);
    }
  }
}
