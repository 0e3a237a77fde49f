package org.keelrow.ledger;

import java.util.List;
import org.keelrow.ledger.raft.ReplicatedLog;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/** What the replicated log holds. */
sealed interface Entry extends Writable {
  static Entry read(In in) {
    return switch (in.u8()) {
      case 1 -> new Tick(in.count());
      case 2 ->
          new Batch(in.list(Integer.MAX_VALUE, i -> Blob.read(i, ReplicatedLog.MAX_ENTRY_BYTES)));
      default -> throw new Malformed("unknown log entry");
    };
  }

  /** Makes this block. A repeat does nothing, so retries cannot hurry the ledger. */
  record Tick(long height) implements Entry {
    @Override
    public void write(Out out) {
      out.u8(1).count(height);
    }
  }

  /** Submissions whose signatures one replica has checked for all. */
  record Batch(List<Blob> submissions) implements Entry {
    @Override
    public void write(Out out) {
      out.u8(2).list(submissions);
    }
  }
}
